# The last robot's first turn comes later than it did

Area: pacing. Status: fixed.

**Found by** a model that reviewed changed tests. `WhyDidItStop` asked why a robot stood at 35 s. That robot's first call moved from 31.5 to 35.1 s, and the question was moved to 39 s.

**Cause.** A turn now counts on [45% of its coming leases](../fuller-pools.md) for its metre, and not 60%, so each turn is a little longer.
On 20 seeds of that fleet, the last first call comes at a mean of 31.9 s against 30.9, and at worst at 37.9 s against 36.6.

**What was tried.** With 60% again, the test passes at 35 s, but `tools/checks/sites` fails on its longest wait: 1.70 times the reference on site 6, and 1.46 on site 52,
where 1.4 is allowed. On site 52 a robot's turn ends after 0.99 m, and the robot waits 13 s more for its last centimetre. Taking out the rest of that change too mends site 6, but not 52.
So 45% stays. Left to try: put a robot whose turn ended short of its metre at the head of the line.

**Test.** `WhyDidItStop.TheRobotsLogHasTheRelaysCause` asks at 35 s again.

**Also tried:** 60% for a robot's first turn alone. The test then passes at 35 s, but `Dips` falls to 0.844 where 0.85 is needed, and a batching pool sends 32.5% of its frames
in vain where 32 are allowed. Kept to pools whose waits pass their aim ([patch](../paths/shorter-first-turns.patch)), those two pass and this test fails again.

**Gone by 0.6.0.** On seeds 1 to 24 of that fleet, the robot's log has its cause by 32 s at the latest, and by 29 s on all but one. Which change did that was not traced.
