# Which rules of links, relay choice and heartbeats are missed

Area: networks. Status: current.

## The problem

Each bug in carrying frames or choosing a relay had added a rule, and later redesigns may have made some of them idle. So 79 rules
were each given a switch, and turned off one at a time.

## How each was judged

1. The suites `wire`, `robot` and `paths`, but for their slowest cases. They missed 33 rules.
2. `cells`, `media`, `sim`, `sites` and `relay`, with the other 46 off together. Most of the tests that failed were then run for single rules, which showed six more.
3. Two sets of 84 drawn links on the rig of `tests/paths`, most with a fault of 3 s. The *mild* set has frames of up to 150 kB, 5% loss and 30 ms of
   delay. The *hard* set has up to 400 kB, 10% and 60 ms, with up to 20 ms of jitter.
4. Three simulated fleets of 40 robots, on two seeds: through failovers, through failovers on shared radios, and through slow links.

## Kept

| rule | what is lost without it |
| --- | --- |
| parity in parts | 12% of the speed on hard links, and one link stands |
| patience for overtaken parts grows | 5% on hard links |
| an overflow that was only overtaking is undone; overtaken parts are forgiven | 1.0% and 0.7% on hard links. With the row above, 38% |
| a second overflow means 10 s of wariness | 1.8% on mild links, and 22% more bytes |
| a stuck frame gives way | 0.7% on mild links |
| a receipt puts off the doubt of a relay | 0.5% on hard links |
| a slowed path ends large bursts; so do three lost frames; probes leave a slow relay room | 0.1 m/s on one link each |
| a relay stays avoided after its link ends | 188 moves, against 156 |
| a reserve is soon left after a brief silence; a better standby is asked sooner; an alarm; an alarm skips the first wait | 178 to 242 moves through slow links, against 160. That figure is noisy |
| long samples of the round trip are cut; the least round trip creeps up | Nothing clear in these runs. Each now has a test in `tests/wire/path_test.cpp` |
| a datagram that comes late is not counted as lost | `Figures.AGoalImageIsNoUnusedFrame` fails, perhaps by chance |

These showed no clear loss, but the runs hardly reach what they are for, so they stay unproven:

| rules | what the runs lack |
| --- | --- |
| three rules on whether late answers are the relay's fault | relays that hear different servers, on a slow radio |
| a trickle of parts is no progress; gaps between lost frames double | relays of 0.4.0 |
| looser bounds where hashing deals servers out; a shorter stay while no relay welcomes; a third link beside a poor relay | many cells, or two poor relays |
| a margin on the size of a burst | frames that vary in size |
| of two failing radios, take the last heard; more heartbeats while frames are lost; losses in a silence narrow nothing | those faults, for long or in a large fleet |
| a better relay that answers just after the first still wins | a measure of the first seconds |

## Idle

[A patch](paths/eight-idle-rules.patch) deletes these eight, and two fields of telemetry that neither this release nor 0.4.0 reads. It is not applied: it changes every seeded
run, and `tools/checks/sites`, the end of `tools/checks/search` and the full radio scenarios have not been run to their end with it. The suites
`wire`, `robot`, `paths`, `cells`, `media`, `sim`, `sites`, `relay`, `pacing` and `server` pass with it, and so do 800 trials of the search.

| rule | mild links | hard links | fleets, at worst |
| --- | --- | --- | --- |
| a message that needed a probe earns no trust | 0.0% | -0.1% | -0.8% |
| a paced window stops growing once it is quick enough | -0.1% | +0.2% | 0.0% |
| the next relay starts with the last one's window | 0.0% | +0.2% | -0.2% |
| and with its round trip, which only that window needed | 0.0% | -0.6% | not run alone |
| a path's rate is forgotten after 10 s | the same | the same | -0.5% |
| a standby that missed an echo is asked sooner | +0.2% | not run alone | -0.2% |
| a robot goes home twice as soon between turns | the same | not run alone | the same |
| a robot with news offers a frame unasked | the same | not run alone | -0.3% |

Any change of timing moves a fleet's metres by about 1% on two seeds. With all eight off, and late datagrams counted as lost, mild links lost 0.3%
and hard ones gained 0.2%. On eight new seeds the fleets drove 9,979, 8,099 and 8,732 m, against 9,976, 8,040 and 8,768. Their longest waits were
5.0, 8.1 and 12.1 s, against 5.9, 9.3 and 10.8.

## Wrong guesses

- That a rule which no test misses is idle. Parity in parts passed every test that was run and *gained* on mild links, yet is worth 12% on hard ones.
- That rules can be judged alone. The three for overtaken parts cover for each other.
