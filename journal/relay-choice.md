# Alive is not enough

Area: relay choice. Status: current, with [three-reasons.md](three-reasons.md).

## The problem

A robot left its relay only on silence, or when the relay called itself empty. Its longest wait, in
`leash sim`, was 68 s on a relay with 60 ms more delay, 33 s on one that lost 15% of packets, and 56 s on
one cut off from nine servers in ten. With that relay dead it was 17 s.

## The path

Comparing the two links' smoothed round trips and loss rates was the first idea, and was not built. The
standby is sampled ten times less often, so when the robot's own radio turns bad the primary's figures rise
first, and every robot would move. Heartbeats that leave at the same instant share the radio's state, and a
sign test on them needs no model of that radio.

| step | what happened |
| --- | --- |
| the race, needing 20 losses | The slow relay emptied in a second. The lossy one's robots came back again and again: 330 moves by 106 robots. |
| a backoff that is remembered, and outlives the link | About a third still came back once. The rule for dead relays usually fires before the race ends, and a relay that was thought dead was not held to account. |
| a relay that answers within 1 s of being left for dead is shunned | At most three came back. |
| 7 losses on a clean radio | Nine in ten leave within 4 s, and the last mostly within 7. |

Counting moves showed a fault that was there all along. With 15% loss on its own radio, a fleet of 400
failed over 20 times a second, since three echoes in a row go missing by chance. The number needed now
follows the share of heartbeats to standbys that get no echo, up to seven. After the first ten seconds that
leaves one move in 6 s. At 5% loss it is still one a second, and at 2%, where three echoes are kept, one in 2 s.

That has a price. The longest time without a lease when one of two relays is killed, in ms, for four seeds of
60 robots and 360 slots of a 250 ms model:

| radio | three echoes always | now |
| --- | --- | --- |
| clean | 21–62 | 0–61 |
| 20 ms of jitter | 141–181 | 101–201 |
| 40 ms of jitter | 441–621 | 301–641 |
| 2% loss | 81–160 | 41–141 |
| 5% loss | 0–141 | 141–380 |

The first version took a late echo for a lost one, and raced so fast that it put off the verdict on a dead
relay. With 40 ms of jitter it stalled for 740 to 920 ms. `failover.toml` has a clean radio, and did not show it.

## The pool

| step | half-cut relay's longest wait |
| --- | --- |
| leave when the standby's level is a quarter higher | 32 to 45 s |
| the relay states what its robots really got | 29 to 33 s, and robots churned after every restart. Dropped. |
| a server keeps idle slots for a relay whose robots get too little | 23 to 29 s |
| all leave, but without the server's part | 33 to 51 s |
| below half, all leave, in their turn or not; they return over 5 to 25 s | 19 to 24 s |

We expected the level to settle it: robots would leave until the rest had their share. They did, and the
rest starved. Their relay held 20 slots, but each slot that idled for 5 ms went to another relay as spare,
and it could borrow from none of theirs. Its robots got 0.30 of a slot each, against 0.50. Keeping slots
from 95% of the mean, in place of 85%, cost 1 to 2% of metres with no fault.

Two more wrong turns. Holding the level against every return kept robots from a restarted relay, which has
no slots until they come. And a robot whose own radio was too slow blamed each relay in turn for late
answers, so that now counts only when its round trip is under 50 ms.

Servers needed no rule for a slow relay: its slots follow its robots.

## Result

`leash sim` at f9e858c, seeds 1 to 4, against the same run with that relay killed:

| relay | metres | longest wait, s | with it dead, s |
| --- | --- | --- | --- |
| slow | 99–101% | 17.0–18.2 | 17.2–17.6 |
| 15% loss | 98–101% | 18.2–20.4 | 17.2–17.6 |
| half cut | 98–100% | 20.8–23.5; seeds 5 to 8, 23.2–25.4 | 17.1–17.4 |

The half-cut relay misses the aim of 5 s over the dead one's wait on six seeds of eight, by up to 3 s. After
32 s about 40 robots return to it, because its level is good again, and get about 0.41 of a slot each.
Keeping slots from 90% of the mean gave 20.3–25.5 s and cost 0.7% of metres elsewhere. Staying away for
longer would only have put the same waits after the end of the run.
