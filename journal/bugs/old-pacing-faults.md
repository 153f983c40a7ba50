# Older reports of robots that starved

Area: pacing. Status: open.

**Found by** earlier measurements, whose entries left them open. Each was tried again in the simulator.

| report | tried | result |
| --- | --- | --- |
| A wide server whose calls are often late is [taken for a queue](../counting.md#cliffs-that-the-sites-did-not-draw): 0.2 of the metres | One server of 24 slots against 24 of one, on three late models | Fixed: see [one-breaker.md](../one-breaker.md#the-known-bugs) |
| A 5 fps camera in step, on four slots | Eight robots, against the same out of step | 0.8 of the metres. Their frames come at once, and four slots cannot take them all. Nothing was changed. |
| A model that runs few of its slots | 4 of 16, over 24 seeds | **Open**: [0.87 in the mean, and half at worst](slow-spell-narrows-server.md). `tests/known-bugs/relay/narrow-model-keeps-too-many-slots.py` |
| Fleets [collapse](../overload.md#a-relay-that-is-short-of-processor-time) when short of processor time | 100 robots on one relay that is 1, 30, 100 and 300 times slower | It drove 188, 160, 14 and 0 m. [**Mended**](../overload.md#the-collapse-was-prediction) at 100 times; 300 was not tried again. `Overload.ARelayThatIsFarTooSlowStillDrivesItsShare` |
| About one drawn fleet in a hundred recovered in 2 to 7 s | 1,000 new seeds of the search, and a run of the outside check | Five of those fleets failed, and [each was traced](drawn-fleets-recover-slowly.md). The old seeds now draw other fleets. |
| One of 200 real robots on `wifi-mixed` had no turn in 40 s | That fleet from a cold start, on three seeds | Not reproduced: the longest wait was 19 s. Not tried with real processes. |
| Among 10,000 real robots, some waited 100 s for a first turn | `scale-10000` at a twenty-fifth of its size, from a cold start, on three seeds | Not reproduced: 22 s. The full size, with its many cells, was not tried. |
| A few real robots on `empty` waited 27 to 54 s | Ten seeds | Not reproduced: 20 s at most. [Slow syncs](slow-disk-spell-outlasts.md) could do that, and were the guess then. |
| A real run stood for 130 s with no warning | Nothing: its records are gone, and they name no trigger | A robot that [gets no plans](no-plans-no-cause.md) now says so. |
| 5 to 10 s after an outage of all relays, robots on a pool that is 90% used had 76% of their speed | 200 robots that dwell, at expiry 500 and 1,500, on nine runs | The fleet's metres were at 90% within 4 to 5 s, and at 102 to 129% from then on. Each robot is slower, since those that finished dwelling meanwhile want plans too. |

## Unit tests that the counting scheduler had eased

| test | now |
| --- | --- |
| `TurnsTest.AFastTierIsLeftToTheSlowBoardsThatNeedIt` | Both slow boards must be on the fast tier again. It has three slots, since the two need 2.3. |
| `CruiseTest.StridesLengthenWithFasterServers` | The stride at 160 ms is exact again. It is 6, which gains as much for each call as 5. One of 5 is pinned at 180 ms. |
| `SchedulerTest.ALoneFrameWaitsForItsBatchNoLongerThanForTheNextFrame` | The frame must go within 35 ms, where it had 60, and not within 20. |
| Credit's effect on when a turn is due | `SharesTest.CreditThatNoLongerTurnCanRepayBringsTheNextForward` is new. |
| "The path has cleared" | It takes two answers, since [one was wrong](quick-call-forgets-far-path.md). |
