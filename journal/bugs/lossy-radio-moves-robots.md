# Random loss on a robot's radio moves it now and then

**Found by** a model measuring [the choice of relays](../relay-choice.md). With 5% of packets lost each way, 40 simulated robots changed
relays 1.2 to 1.8 times each in 90 s. They drove 0.13% less far than with 2%.

**Cause.** Three echoes in a row can go missing by chance. A robot waits for more on a lossy radio, but judges that from only the last 32
heartbeats to its standby. Most of those moves are the whole fleet's: on a small site, one robot that stays at the reserve for 8 s has it
claim the cell.

**Not fixed.** Each further echo that a robot waits for makes every real takeover slower, which costs more than these moves do. No other
rule was tried.

**Test.** `tests/known-bugs/suites/lossy-radio-moves-robots.py`.
