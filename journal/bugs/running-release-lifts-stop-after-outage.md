# A release that was left running during an outage lifts a later stop

**Found by** a model testing the latest fixes.

**Showed.** A console's radio is out (packets dropped, for about 4 s). Its matched, reliable publisher starts to repeat
`stop` at 10 Hz. Two seconds later a person stops the robot by hand. The radio returns. "released: stop", the saved stop
was deleted, and it drove 3.7 m in 8 s: 3 of 3 runs (Cyclone 2, Fast DDS 1). At 1 Hz (`--slow`) it stood in the one run,
presumably since the first message was sent again before the next repeat.

**Cause.** `Releases::on_word` dates a release by the first copy that arrives. That is a fresh repeat: the new
best-effort reader does not wait for lost ones, and a depth of 10 keeps only the last second. Nothing notices that this
publisher's earlier messages were lost.

**Fix.** None yet.

**Test.** `tests/known-bugs/ros/running-release-lifts-stop-after-outage.py`, which is expected to fail.
