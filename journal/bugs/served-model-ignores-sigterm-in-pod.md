# As a container's first process, `leash.serve` ignored SIGTERM

Area: models. Status: fixed.

**Found by** a model testing the faults that users of like systems report.

**How it showed.** The model still ran 10 s after the signal, and kept its GPU.

**Cause.** Linux gives process 1 no default action for a signal.

**Fix.** As process 1, `leash.serve` exits at SIGTERM, unless the program has a handler of its own.

**Test.** `test_a_served_model_ends_at_sigterm_as_a_containers_first_process`.
