# What a fault cost

## The problem

A report charged a fault with the fall in its robots' metres a second, against the ten seconds before.
Robots that rest between trips all start on a trip, so a harmless kill of a relay at 20 s was charged
1,670 m in a run of 2,116 m. The figure had never been compared with the same seed without the fault.

## Options

Each was scored on 126 simulated pairs: six fleets of 40 robots (resting or not, on ample and short
pools), seven faults and three seeds. Two runs of one seed also differ by luck, by about 10 m.

| option | mean error | worst |
| --- | --- | --- |
| Metres a second, as before | 90 m | 2,517 m |
| Run the scenario again without each fault | not built: a real run cannot, and an audit has only the records | |
| A pace for each tick under way, capped by what a short pool served | 34 m | 637 m |
| The same, less the share of the delay that only shortens a rest | 21 m | 321 m |
| The same, counting only what both route and wheels show. Chosen | 19 m | 372 m |

The median error is 11 m. The worst is 32% too high, for a pool that becomes short only through the fault.
Those figures compare with the 20 s before a fault. On a second set of pairs, under a later scheduler, 20, 40 and
60 s gave mean errors of 23, 20 and 24 m, and worst ones of 494, 106 and 193 m. So it is 40 s.

## What failed

- Route progress alone reads high after a calm stretch in which no robot had to turn. The wheels alone
  read high after the start, when all turn at once: 80 m of 474, for a harmless kill.
- Taking the other robots' gains off on every pool. On an ample pool they are only noise, and hid the
  whole loss of one robot.

## Whose stand is it?

A stand was charged to every fault in force, so a relay that was killed while a disk was full got the
disk's 30 s. Giving it to the latest fault fails when a harmless one comes just after. Giving it to the
narrowest fails when a harmless one lasts through an outage. A stand starts and ends with its cause, so
it goes to the fault whose own start and end are nearest.

## Where no estimate holds

Every kind of fault was later run against its twin: 25 faults, five fleets of 40 robots, two seeds.

| fleet and fault | said | true | now |
| --- | --- | --- | --- |
| ample pool, half the robots down for 15 s | 17 m | 302 m | 306 m: a robot with no rows is under way |
| resting fleet, relays down for 15 s | 149 m | 41 m | none |
| short pool, half the robots cut off for 10 s, eight seeds | 24 to 58 m | 28 to 51 m | none |

The last has the right mean, 44 m against 38, but single runs were up to 30 m out. That is the twin's own luck, which no
record of one run can show. Running the twin would settle it in the simulator, at a run for each fault.
