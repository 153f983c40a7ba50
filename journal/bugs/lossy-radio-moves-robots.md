# Random loss on a robot's radio moves it now and then

Area: relay choice. Status: fixed.

**Found by** a model measuring [the choice of relays](../relay-choice.md). With 5% of packets lost each way, 40 simulated robots changed
relays 1.2 to 1.8 times each in 90 s. They drove 0.13% less far than with 2%.

**Cause.** Three echoes in a row can go missing by chance. A robot waits for more on a lossy radio, but judged that from only the last 32
heartbeats to its standby. Most of those moves are the whole fleet's: on a small site, one robot that stays at the reserve for 8 s has it
claim the cell.

**Fix.** The robot also takes the loss that its link has measured for parity, over a thousand packets. Under 4% it still waits for three echoes.
With a tenth lost, 16 robots moved 76 times in five minutes, and now never. Such a radio makes a real takeover five probes slower, or 105 ms.

**Test.** `Paths.RandomLossOnTheRadioMovesNobody`.
