# A relay that shed turns left a radio jammed

Area: relay. Status: fixed.

**Found by** a model giving a slow relay a crowded cell in the simulator.

**Cause.** A relay ignored the delay of frames for as long as it [shed turns](../overload.md), since that delay might be its own queue. But shedding is what
ends that queue, and a relay with too many robots sheds for good. The airtime then never learnt of a jam, and kept booking more than the cell could carry.

**Fix.** Delay is ignored only for 600 ms after the relay was over 92% busy.

Metres at expiry 1,500, with 40 servers and one cell of 26 Mbit/s that is 60% busy, as the mean of 16 seeds:

| fleet | before | after |
| --- | --- | --- |
| 60 robots for 30 s, on a relay that is 60 times slower | 45, and under 10 on half of the seeds | 199, and at least 36 |
| 40 robots with 100 kB frames for 20 s, 80 times slower | 0.4 | 9 |

Also tried: taking 100 ms off each delay while the relay sheds. The first fleet drove 226 m, but the second only 2.5. Taking 400 ms off during an overload
as well, in place of ignoring the delay, gave 120 and 4. Each had six seeds.

**Test.** `Overload.ARelayThatShedsStillNoticesAJammedRadio`.

**Limit.** A relay that is over 92% busy at least every 600 ms still learns nothing of the air.
