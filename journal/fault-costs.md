# What a fault cost

Area: status. Status: current from "The estimate is deleted"; the rest is history.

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

## Robots that rest

The share of a delay that lasts was first taken from how much the fleet rested in the run's last 20 s. But a fault that
reaches into those keeps robots from their rest: relays that were down for the last minute were charged 1,949 m of a true
1,041. Giving no figure for resting fleets hid most such cases, and not that one.

Now each robot's delay is run on past the end, from what is left of its trip or rest, over 64 futures that are drawn as the
scenario says. On 252 pairs (three kinds of rest, four faults, seven times, three seeds), those that were out by over a
quarter plus 1.5% of the metres fell from 62 to 1, which said 129 m of 78.

## Where no estimate holds

Every kind of fault was run against its twin: 27 faults, two times, five fleets of 40 robots, three seeds. On an ample
pool all were within that bound. On a short one, these were not:

| fault | said | true |
| --- | --- | --- |
| half the robots cut off for 10 s, 24 seeds | 27 to 60 m | 22 to 63 m, with a correlation of 0.2 |
| a quarter killed for the last 100 s | 37 and 35 m | 10 and 0 m |
| half slowed from 15 s, before a round of turns | 32 m | 79 m |
| relays down for 10 s, where robots rest and the pool is short at times | 34 m | 122 m |
| three of five servers down for 15 s, where robots all rest at once | 0 m | 108 m |

The first has about the right mean, 44 m against 39. But even the true mean would be 24 m out on one seed, since the twin's
metres depend on who had a turn. So these get no figure. Smaller and larger costs on a short pool do. Running the twin
would settle it in the simulator, at a run for each fault, but an audit has only the records.

## The estimate is deleted

It was wrong in two releases, each time where faults met. It took a degraded pace for a later fault's baseline (51 m of about 1,100), and
ranked the worst outage last, with a dash. Each mend had added a rule about when not to trust it.

| option | why not, or why |
| --- | --- |
| More rules for the estimate | No record holds what would have happened. |
| A twin for every fault, always | A scenario may repeat a fault thousands of times, and one run of 10,000 robots takes many minutes. |
| Twins only on request | Nearly every report would say "not known", though most are of small fleets whose twins take a second. |
| Twins until some wall time has passed | One seed would give different reports on different machines. |
| Twins up to 16 runs and 120,000 robot-seconds; else one for each spell; else none. Chosen | A robot-second takes about 1 ms of a core, so that is two minutes at most, shared among the cores. |

A twin for each fault is not enough. If the pool and all relays die together, either twin stands just as long, and both cost about 0 m. So faults that
overlap form a spell, which has a twin of its own. Real runs have no twins, and rank spells by their measured pace.

The first twin was to be the parsed scenario less some events. But the audit reads the scenario's text, and would have judged the twin
by a speed limit that it never had. So a twin is a scenario file, and is audited like any other.

The table and the sentence of a report also gave two longest stands, 30.8 and 51.0 s: one was a fault's share of a stand, and the other
the whole. Both now give the whole stand of the spell.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### report.json

- `orders`: each one's `kind`, `target`, `at_s` and `until_s`. Time that a robot logs under an operator's hold is charged to no fault, until a second after its lift began. A stand that
  begins and ends with a fault counts for no other spell.

### What faults cost

A *spell* is a group of faults that overlap, or that follow each other within 5 s. For a fault that is never undone, only its
start counts, and the next spell ends its own. Every report gives the fleet's measured pace during each spell, and in up to
10 s before it. The pace before leaves out the warm-up, and each hold or limit with the 2 s after its lift, unless that order outlasts the spell. A pace is null if the run has no whole second of that time.

`metres_lost` is never estimated. `leash sim` runs a *twin*: the same scenario and seed, without that fault or that whole spell. The
figure is how much further the twin drove. Luck is part of it, so a harmless fault can cost a few metres, or gain them. With no twin, as after `leash run`, it is null.

| fault | when, s | m/s before, during | metres lost |
| --- | --- | --- | --- |
| a spell of two | 50–80 | 5.7, 0.1 | 179 |
| its `kill` of the pool | 50–80 | | 179 |
| its `kill` of the steering relay | 50–80 | | 1 |

Here the relay's death cost nothing, since the robots would have stood anyway. So a spell's faults need not add up to the spell's cost.

| `leash sim --twins` | runs |
| --- | --- |
| `auto`, the default | a twin for each fault and each spell, if those are at most 16 and simulate at most 120,000 robot-seconds in all. Failing that, one for each spell, or none |
| `all` | all of them. Each takes as long as the run |
| `none` | none, as `--search` and `--replay` do |

The twins' metres are kept in `records/twins.json`, so `leash audit` gives the same report later. Another run's twins are refused.
