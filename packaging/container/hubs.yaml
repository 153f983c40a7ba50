# Two hubs of one zone. See docs/hubs.md.
#
#   kubectl create secret generic leash-hubs --from-file=estate.toml --from-file=zone.toml
#   kubectl apply -f hubs.yaml
#
# Set the image first, and give each hub's Service a fixed public address. Put those addresses in
# the configs, and in `leash keys estate --hub`. Hubs must reach each other at them too.
apiVersion: v1
kind: ConfigMap
metadata:
  name: leash-hubs
data:
  leash-hub-0.toml: |
    name = "zone-a-hub-0"
    address = "hub-0.example:7300"
    relays = ["hub-1.example:7300"]
    http = "0.0.0.0:7300"
    keyring = "/run/leash/keys/zone.toml"
    estate = "/run/leash/keys/estate.toml"
  leash-hub-1.toml: |
    name = "zone-a-hub-1"
    address = "hub-1.example:7300"
    relays = ["hub-0.example:7300"]
    http = "0.0.0.0:7300"
    keyring = "/run/leash/keys/zone.toml"
    estate = "/run/leash/keys/estate.toml"
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leash-hub
spec:
  serviceName: leash-hub
  replicas: 2
  # Hubs wait for each other, so they must start together.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: leash-hub}
  template:
    metadata:
      labels: {app: leash-hub}
    spec:
      automountServiceAccountToken: false
      securityContext: {fsGroup: 65532}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - labelSelector: {matchLabels: {app: leash-hub}}
              topologyKey: kubernetes.io/hostname
      containers:
        - name: leash
          image: images.example/leash:1
          args: [relay, /run/leash/config/$(POD).toml]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: STATE_DIRECTORY, value: /run/leash/state}
          # A hub that stalls costs its robots plans, so it has no limit on the processor.
          resources:
            requests: {cpu: 1, memory: 512Mi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7300}
          # A rollout goes on to the next hub once this one knows every order, and can steer.
          readinessProbe:
            httpGet: {path: /readyz, port: 7300}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /run/leash/config}
            - {name: keys, mountPath: /run/leash/keys}
            - {name: state, mountPath: /run/leash/state}
      volumes:
        - {name: config, configMap: {name: leash-hubs}}
        # Mode 0440. Leash refuses a keyring that every user may read.
        - {name: keys, secret: {secretName: leash-hubs, defaultMode: 288}}
  # Orders and revoked keys.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leash-hub
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: leash-hub}
---
# Only UDP is public: status has no login. A hub that is not ready must still hear the others.
apiVersion: v1
kind: Service
metadata:
  name: leash-hub-0
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: leash-hub-0}
  ports: [{protocol: UDP, port: 7300}]
---
apiVersion: v1
kind: Service
metadata:
  name: leash-hub-1
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: leash-hub-1}
  ports: [{protocol: UDP, port: 7300}]
