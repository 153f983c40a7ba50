# An ample pool was called short after a slow spell

Area: status. Status: fixed.

**How it showed.** Two robots drove on eight servers. After 2 to 8 s of slow answers, status called the pool `short` for 8 to 20 s.

**Cause.** Any robot that stood for its turn was taken for proof of a short pool. But a relay books servers warily after they were slow. The robots really
took turns, for up to 14 s after the last sample with benched servers, while 3 to 7 of the 8 slots were busy.

**Wrong guesses.** The first was one stale sample, remembered for 10 s, but leaving out the samples with benched servers changed nothing. The second was to go by
idle slots. A trace ruled that out: 12 robots on 4 servers, which is truly short, also left one or two idle in most samples.

**Fix.** For 20 s after half of a relay's servers were too slow, turns show nothing of the pool's size. The verdict is then `unknown`, with the cause `pool_unknown`,
and no servers are asked for. A pool that was short before stays short. So is one whose robots take turns on the sound servers while the rest stay slow.

**Left.** A pool that becomes short during a spell is called that up to 20 s late. At first status looked for the spell in its own samples, and missed one that fell between them. Now the relay tells it.

**Test.** `Cluster.AnAmplePoolIsNotCalledShortAfterItsServersWereSlow`, and the four after it.

**Cost.** None in metres.
