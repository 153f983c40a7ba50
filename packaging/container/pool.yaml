# An elastic pool. Each Kubernetes pod is a Leash pod: four GPUs with a model each, and one server
# before them. See docs/sites.md. For another number of GPUs, change `urls` and the containers alike.
#
#   kubectl create secret generic leash-pool --from-file=pool.key=zone-a.key
#   kubectl apply -f pool.yaml
#
# Set both images first. The model must listen on $PORT.
# It sets no `replicas`, which is left to your autoscaler.
apiVersion: v1
kind: ConfigMap
metadata:
  name: leash-pool
data:
  server.toml: |
    key = "/run/leash/key/pool.key"
    http = "0.0.0.0:7301"
    # Only if the key is from one keyring, and so names no sites:
    #relays = ["relay-a.example:7300"]

    [model]
    urls = [
      "ws://127.0.0.1:8000",
      "ws://127.0.0.1:8001",
      "ws://127.0.0.1:8002",
      "ws://127.0.0.1:8003",
    ]
    # Write what your model gives. These are right for `leash fake-model`.
    output = { kind = "velocities", step_ms = 100 }
    instruction.warm_up = "drive to x=1 y=0"
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leash-pool
spec:
  selector:
    matchLabels: {app: leash-pool}
  # With every GPU taken, a new pod can start only once an old one has gone.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {app: leash-pool}
    spec:
      automountServiceAccountToken: false
      securityContext: {fsGroup: 65532}
      containers:
        - &model
          name: model-0
          env: [{name: PORT, value: "8000"}]
          image: models.example/navigation:1
          resources:
            limits: {nvidia.com/gpu: 1}
          # The server says whether this model answers. That depends on nothing outside the pod.
          # A rollout waits for the first answer, and a model has 30 minutes to give it.
          startupProbe: &starts
            httpGet: &model-0 {path: /models/0, port: 7301}
            periodSeconds: 2
            failureThreshold: 900
          # After a minute with no answer, the model is restarted. Allow for your longest reload.
          livenessProbe: &lives
            httpGet: *model-0
            periodSeconds: 5
            failureThreshold: 12
          # The model must outlive the calls that the server finishes as it drains.
          lifecycle:
            preStop:
              exec: {command: [sleep, "4"]}
        - <<: *model
          name: model-1
          env: [{name: PORT, value: "8001"}]
          startupProbe: {<<: *starts, httpGet: &model-1 {path: /models/1, port: 7301}}
          livenessProbe: {<<: *lives, httpGet: *model-1}
        - <<: *model
          name: model-2
          env: [{name: PORT, value: "8002"}]
          startupProbe: {<<: *starts, httpGet: &model-2 {path: /models/2, port: 7301}}
          livenessProbe: {<<: *lives, httpGet: *model-2}
        - <<: *model
          name: model-3
          env: [{name: PORT, value: "8003"}]
          startupProbe: {<<: *starts, httpGet: &model-3 {path: /models/3, port: 7301}}
          livenessProbe: {<<: *lives, httpGet: *model-3}
        - name: leash
          image: images.example/leash:1
          args: [server, /run/leash/config/server.toml]
          env:
            - {name: STATE_DIRECTORY, value: /run/leash/notes}
          livenessProbe:
            httpGet: {path: /healthz, port: 7301}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /run/leash/config}
            - {name: key, mountPath: /run/leash/key}
            - {name: notes, mountPath: /run/leash/notes}
      volumes:
        - {name: config, configMap: {name: leash-pool}}
        # Mode 0440. Leash refuses a key that every user may read.
        - {name: key, secret: {secretName: leash-pool, defaultMode: 288}}
        - {name: notes, emptyDir: {}}
