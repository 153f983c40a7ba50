# A relay's restart made clean exits pass for a crash loop

Area: status. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A parked robot was restarted on purpose three times. Its relay then restarted, and the watcher said that the robot restarts again and again.

**Cause.** Only the relay remembered the last clean exit, and the watcher took its silence for crashes.

**Fix.** The watcher keeps the latest clean exit that any relay has told of.

**Test.** `OneVerdict.AParkedRobotThatIsRestartedOnPurposeEveryFewMinutesIsWell`.
