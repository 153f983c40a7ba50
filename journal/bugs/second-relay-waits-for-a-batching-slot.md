# A second relay's robots wait on a small batching server

Area: relay. Status: open.

**Found by** a model sharing one server between two relays in the simulator.

The server has two slots that batch. Each relay has ten robots that cannot reach the other relay, and one group starts 12 s late.
On 3 of 11 seeds a robot waits 26 to 28 s for a metre, and the fleet drives 405 to 470 m. On the rest the wait is 4 to 6 s, and the fleet drives 620 to 680 m.
On four seeds, 0.4.0 gives waits of 7 to 17 s, and 470 to 530 m.

**Cause.** Not traced. On the one seed that was examined, the late group got half of its share in the first 40 s, and 0.88 of it over 150 s.

**Test.** `tests/known-bugs/relay/second-relay-waits-for-a-batching-slot.py`, which is expected to fail.
