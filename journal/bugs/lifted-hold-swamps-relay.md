# A fleet stood for 7 s after its hold was lifted

Area: relay. Status: fixed.

**Found by** a model giving orders to overloaded relays in the simulator.

**Cause.** A held fleet sends no frames, so its relay had time to spare, and took back all the turns that it had [cut](../overload.md).
At the lift every robot got a turn. No plan was then in time, and the relay took 5 s to cut the turns again.

**Fix.** Time to spare wins no turns back while an order holds most of a relay's robots.

Metres in the 6 s after the lift, for 100 robots at expiry 1,500, as the mean of three seeds:

| relays, and how many times slower | before | after |
| --- | --- | --- |
| 1, 30 | 364 | 359 |
| 1, 60 | 101 | 224 |
| 1, 100 | 0 | 30 |
| 2, 100 | 0 | 53 |

**Test.** `Overload.AFleetDrivesAgainWhenItsHoldIsLifted`.

**Limit.** Parked robots do not count as held, since they seldom all return at once.
