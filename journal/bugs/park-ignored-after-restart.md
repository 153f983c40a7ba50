# After a restart, a park button's first press was ignored

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** The robot drove on at full speed, with no warning.

**Cause.** A publisher that was known from before the restart could not park again with its first message.

**Fix.** A fresh park parks again whenever something has replaced it, or after 3 s of silence.

**Test.** `RulesTest.AParkThatIsSaidAgainParksAgain`.

**Cost.** A node that keeps repeating a park drops each task that replaces it, as in 0.3.0.
