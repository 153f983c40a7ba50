# Checking a deployed region from outside

Area: lab. Status: current.

## The problem

Orders, sites, two radios, keepers, the ROS bridge and the archive each had tests, written with them. Nothing ran them together under faults,
and [the outside check](outside-check.md) knew none of them. A model that had written none of that code added `history`, from the documents.

## Choices

| question | choice | what else was weighed |
| --- | --- | --- |
| One history, or one for each feature? | One: five relays, six robots, three servers and an archive | Separate ones are easier to read. But both bugs below needed faults of two kinds |
| How to cut a node off? | A network namespace for each, around a router with blackhole rules | A proxy must know each port, and cannot silence one of two radios |
| Whose plan did the wheels follow? | The plan's curve names its server, robot and frame | The rate of turning alone, which speed limits and ramps now change |
| When does an order bind? | From the reply that promised it until its lift was asked for. It may bind from request to confirmed lift | Exact times, which no operator knows either |
| Can the judge fail? | Each sound record is then spoilt in 14 ways | A made-up record, which would need a second simulator |

## What it found

Over twenty histories of 150 s had 77 to 128 faults and about 3,300 plans each, on a machine with a load average of 30 to 130. No wheel broke P1 to P4, a hold, a limit or a pin.

| finding | outcome |
| --- | --- |
| [A restored relay took a revoked operator's order](bugs/restored-relay-obeys-revoked-operator.md) | Mended |
| [A clean exit left a hole in a restored archive](bugs/archive-loss-not-resent.md) | Mended |
| A robot on a circle of under 1 m in radius never makes a metre good. After two halts it stayed in `robots_halted` while it drove 20 m | Left. The model now turns less tightly |
| A paused robot dialled again, and `radio_down` counted its 5 s anew | Left. The rule now spares a robot that was just struck |

Wrong guesses in the judge: that a robot which brakes for a limit keeps to the curve (its turn falls at once); that a server answers only frames
that it may plan for (another version's server answered a pinned robot's frame, and drove nothing); and that a keeper which restarts remembers its speed.

## The older parts

`field`, `orders`, `python` and `models` had not been run since 0.4.0, and gave thousands of false findings.

| cause | mend |
| --- | --- |
| A turn now rises with the speed, so it no longer equals its frame's tag | A command must fit some frame's curve. Where several fit, one choice must keep P1 and P2 throughout |
| Renewals and blends looked like commands past the expiry | Each is told by its form |
| Seed 31 then gave one false finding each in `field` and `models`: a blend while the plan itself braked, and a full turn on the tick that passed through zero | Both forms are now known. The log and the base agreed on each |
| The wild model's 1.2 m/s is within the relay's tolerance, and drove | It asks for 1.26 |
| `upgrade` left out the changelog's step for a test robot | It takes that step |

## Fuzzing

The `nodes` and `crowd` targets drew field numbers up to 64, and kinds of message up to 15. Most newer fields are numbered from 200 on, so no input reached them.
Fields now come from the .proto files, with their types. Those two targets also began from no input, and were too slow for inputs to grow. They now begin from noise.

There are new targets for raw pixels, nl80211, RTPS packets, saved orders, lists of withdrawn keys, the bridge's note of publishers, and each export of a log.
Each target for a new parser ran for 150 s or more. The one finding was that a number like 1e30, in a saved note, was converted to an integer with undefined behaviour. Such a file now counts as damaged.

The new targets cost about 45 s of processor time, and two more libraries to build. Fewer runs of `nodes`, `crowd` and `log-records` save about 300 s.
The JSON of ROS tasks and the relays' replies to `leash status` still have no target.
