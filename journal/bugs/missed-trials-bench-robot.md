# A robot that a broken server had failed stood long after, on a full pool

Area: blame. Status: fixed.

**Found by** the simulator's search, at seed 960004. One of two robots still stood 11 s after a server had ceased to plan wrongly.

**Cause.** That server had failed it four times, so it got only trials. On a full pool those come every 15 s, and one that found no
slot counted all the same. On one slot of a 380 ms model, a robot had no trial in five minutes. And the server's mend cleared nobody's record.

**Fix.** A trial that got no slot is offered again each second. When a suspect server answers well, robots that only it had failed are back in line.

**Test.** `Blame.ATrialThatGotNoSlotIsMadeUp`, `Blame.ARobotThatOnlyABrokenServerFailedIsBackInLineOnceThatIsMended`.

**Cost.** A robot that fails everywhere does get its call every 15 s. The 120 sites score the same.

A model reviewing this fix measured more in the simulator. Where 16 or more robots fail on one or two slots, their trials now cost the
sound ones 15 to 40%. The fix stays, since a robot that stands for good is worse.
