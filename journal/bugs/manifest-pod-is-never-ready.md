# A pod of the Kubernetes manifest never became ready

Area: models. Status: fixed.

**Found by** a model testing Leash against its neighbours' specifications.

**How it showed.** A model on loopback passed none of its readiness probes, so a rollout would stop
at its first pod.

**Cause.** The kubelet dials a TCP probe from outside the pod.

**Fix.** The probe is a command, which runs inside the pod. The model's image needs `bash`.

**Test.** `test_a_pod_lives_with_no_model_or_relay_and_takes_a_renewed_secret` runs that command. No
cluster was run.
