# Under a speed limit, a model was told steps that the robot did not drive

Area: models. Status: fixed.

**Found by** a model that read a real model's inputs while it set a speed limit.

**How it showed.** The robot drove at 0.2 m/s, and the model was told 0.8. The steps also passed four times too soon, so a turn that was still to come counted as made.

**Cause.** The guard slows a plan for a speed limit, or for a base's lower top speed. The committed plan was counted by the clock alone.

**Fix.** `wire::Playback` plays the steps under the limits that the frame states. The robot uses it to tell how much has passed, and the server for the rest.

**Tests.** `Committed.UnderASpeedLimit...`, and `tests/real/models/test_running.py`.

**Cost.** None.
