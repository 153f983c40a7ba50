# Documented exit statuses of 2 were something else

Area: building. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The audit of a run whose logs had not been copied exited with 1, and one whose scenario had been
edited with 0. An interrupted run died of its signal, and one whose timer had been stopped never ended. `leash status`
through a watcher exited with 5 when no relay answered.

**Cause.** The seal covered only the record files. The run raised its signal again, and waited for ever for a stopped
witness. Status asked only whether an address had answered.

**Fix.** A run keeps checksums of its scenario and logs. An interruption and a stopped witness are errors like any
other. Status gives 2 for `no_relay`.

**Test.** `Folders.ALogOrScenarioThatChangedAfterTheRunIsNoBrokenPromise`, `Child.OneThatIsStoppedIsNotWaitedFor`,
`check_endings` in the outside check, and `Status.FailsIfAWatcherAnswersAndNoRelayDoes`.

**Cost.** A run's logs are read twice more.
