# A relay that slept, or was cut off, steered through a confirmed hold

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. One relay of three was paused for 8 s, and then drove a robot 3 m.

**Cause.** A relay that had once caught up stayed sure for good.

**Fix.** A relay stays sure only while half of the members echo its greetings. An order is confirmed only once the echoes from before it are over. See
[the quorum](../quorum.md).

**Test.** `Quorum.IsLostInASleepWhateverGreetingsWaitInTheSocket` and `Quorum.IsLostByAPartThatIsCutOffBeforeTheRestConfirms`.
