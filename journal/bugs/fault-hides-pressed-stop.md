# One reason to stand hid the others from a fleet manager and from status

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** Under a base's fault, a pressed local stop left `eStop` at `NONE`.

**Cause.** Only the log had the set of reasons. Everything else got the first.

**Fix.** The pilot gives the whole set. VDA 5050's errors, telemetry, `halts()` and ROS's state carry it. `halt()` is still the first reason.
A stop node that is lost or breaks its rules counts as a stop in `eStop`, since it may be on.

**Test.** `test_no_reason_to_stand_hides_another`.
