# After a restart, another computer's old pin replaced a later one

Area: orders. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** A pin that a radio's outage had held back replaced a person's later pin, with no warning.

**Cause.** Pins shared the rule for tasks, that a restart leaves nothing to replace.

**Fix.** Another computer must name any pin that stands, also one from before the restart.

**Test.** `GiversTest.AnotherComputerMustNameAPinThatHasOutlastedARestart`.

**Cost.** None.
