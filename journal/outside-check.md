# Checking from outside

Area: lab. Status: current.

## The problem

The guard, the audit and the search were written from one reading of the design. A mistake in that
reading passes all three. So `tools/outside` was written, by a model, from the documents and the
programs' output alone, and judges the exported tables with no shared code.

## Choices

| option | why, or why not |
| --- | --- |
| compare with `report.json` only | It would repeat the audit's mistakes. The report is read last, as a thing to be checked |
| check bounds only | A command inside the envelope can still come from the wrong answer. The judge works out each command from the answer's steps, to 5 µm/s, and each braking row to 2 µm/s |
| trust the relays' and servers' records for credit | They are used, but the faults are a second witness: no plan may name a node that was dead all the while, or start while the disk could not sync |
| one pass in one process | The rules need one robot's rows from all five tables. Lines are grouped by robot and judged in forked workers: 2.6 million commands in about 40 s on four cores of an overloaded machine, in 0.9 GB |

## What it found

No run broke P1 to P4, and every command that reached a motor was in the log. Most findings were robots
that stood still, which no promise forbids, in settings that nothing had been tuned for.

| finding | how it showed |
| --- | --- |
| The log confirmed a command that left late, which the base had discarded | One row in a real run with about a thousand short freezes. The audit let it pass |
| A robot at rest never drove again when plans came as fast as its disk synced: each schedule displaced the last | Waits of 57 s with a 5 ms model, 60 frames a second and a 45 ms sync. Found among drawn fleets |
| A fast model was never asked if under about 240 ms were left for it | No plan at all with `accept_within_ms = 173`, or with a 300 ms camera |
| Pinned robots starved after their servers restarted | Waits over 26 s in 5 of 12 variants |
| After all relays were paused, answers that had queued spoiled the latency estimates | Waits over 15 s in an ample pool, in both real runs and in none of six simulated ones |
| With far more relays than servers, robots and slots did not meet | One robot of three waited all 30 s, with 32 relays |
| `wait_max_s` could not be worked out from the tables | 19.1 s against 18.2 s. Its first mark lay 2 cm from the trip's first row, and a stall fell between them |
| `stops_per_100m` missed a lease that began on a trip's first row, and could be negative | 7 of 3,000 drawn fleets |
| `faults.csv` stamped kills up to 56 ms late, and misnumbered faults sprung at a step | Ticks seemed to be missed before the fault |

Two runs of 120 robots on five virtual machines, at an MTU of 1,500 bytes and one at each expiry, had no
finding in 1.4 million commands. They had partitions (one-way too), four cuts of power to a machine's
real disk, frozen machines, a capped disk and clock steps of up to an hour.

## Wrong guesses in the judge

- It took the base's last row of braking for its speed. The base can come to rest between two rows, and
  a command may follow at once.
- It read `timer.csv`'s time as the waking. It is when the timer was due.
- It expected a drained robot to exit at once. A frozen one does so when it wakes.
- It timed recovery to the next new plan even for a robot that had never lost its lease.
- It expected errors for `[robots]` in place of `[[robots]]`, and for `trip_m = [10]`. Leash reads both
  as they were meant.

## The repeat

A second model, which had not read the source either, repeated the check on the commit "Decode straight
into the tensor, and keep its memory between calls" (35de240). Two changes to pacing and attachment
followed, so part was repeated on "Build a relay's link with braces" (bfbc122). Other work kept the
32-core machine's load average between 15 and 80. No run broke a promise.

| build | what ran | result |
| --- | --- | --- |
| 35de240 | all of `check.py`: 17 scenarios and 200 drawn fleets simulated, 16 and 20 as real processes, and the other three parts | 255 of 256 passed |
| 35de240 | `machines.toml` at each expiry, on five 8-core virtual machines with an MTU of 1,500 bytes | one finding in each, about a fault's timing |
| bfbc122 | all but the real runs of 13 scenarios; both everyday fleets and `relay-faults` did run | 243 of 244 passed |

| failure | cause |
| --- | --- |
| A run outlived SIGHUP | The check had been started under `nohup`, so Leash inherited an ignored signal. The check now resets it |
| A pause of five robots was made 1.2 s late, in both runs on five machines | It fell due at 103.39 s, while their machine's power was cut, and was made at `--rejoin`. The rule was left as it is |
| Drawn fleet 11, as real processes: `wait_max_s` 11.33 in the report, 15.47 by the judge | The judge was wrong. A robot lost power, and its base came to rest 0.459 m from the goal, which ends the trip. The judge ran the wait on to the next row. Corrected, it agrees on the same records |

Besides the scenario's killed and paused relays, the five machines had two partitions, a one-way cut in
each direction, a frozen machine of relays and one of robots, a disk capped at 20 operations a second,
clock steps of an hour and of five minutes, and a cut of power to each robots' machine.

| expiry | commands | oldest at start, at end | slowest stop | `fresh_share` | `metres_per_server_s` | `wait_max_s` |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 686,779 | 480 ms, 500 ms | 281 ms | 0.197 | 0.194 | 67.4 |
| 1,500 | 688,038 | 498 ms, 1,500 ms | 281 ms | 0.926 | 1.105 | 10.2 |

Each run missed about 8,100 ticks, all while the robot or its machine was frozen or held up.

### The rules that had been changed after failures

| rule | verdict |
| --- | --- |
| The base can rest between two rows | Right, but it excused a missing row, let any plan's command lapse a tick early, and skipped the 300 ms. All three are now checked |
| A frozen robot acts on a drain when it wakes | Right, but a drain excused any later end, and any nearby pause an unconfirmed log. The robot must now exit within 50 ticks, and the pause must end in a kill or with the run |
| A robot that kept its lease recovers in no time | As strict as before. It must still start a new plan, and no lease outlasts the tightest bound, 2 s |
| Waits may differ by 61 ms | Kept. That is the gap before the base's first row, and no promise rests on it |
| `oldest_at_end_ms` may differ by a tick | It let the report understate the age, or pass the expiry. Now it may do neither |
| A lone late command may be unconfirmed | Right, but nothing had to make it late, so a clean exit's last row passed. It now needs a pause or a late timer |
| `[robots]` and `trip_m = [10]` are not errors | Right, but nothing checked their meaning. Each must now give the report of its full form |

Five new doctored cases pass the earlier judge and fail this one. The stricter rules found nothing in
the simulated runs, in the real runs' tables (one of the 36 was not kept), or in those of the five machines.
The first try at the rule for pauses forgot robots that are killed while frozen.

## The second repeat

A third model repeated it on "Count only robots on a trip as moving in a run's status line" (01430b3),
with new seeds and up to eight fleets at once on 32 cores. No run broke a promise.

| what ran | result |
| --- | --- |
| 20 scenarios simulated and 19 as real processes, with `adapters.toml` also at 400 robots and at each expiry | all passed |
| 600 drawn fleets simulated (from seed 731000), and 30 as real processes (from 742000) | 731476 drove 2.1 s after its only relay was drained: see below |
| `doctored`, `commands` and `deployed` | passed |
| `served`, as it is, and in a trial build that sends the budget to a `model_url` | passed |
| one of two overloaded relays killed, under 400 or 1,000 robots | some robots in their turn left it 0.6 s late: see [failover](failover.md) |

Nothing had checked that an adapter ties a reply to its own call, or that a slot runs one call at a time,
so `served` was added. Notes shifted by one call, or made 50 ms longer, fail it. Its rule for a robot's
place was wrong twice: at a trip's first frame, and when a stall of 22 to 41 ms made the camera read the
pose late (51 answers). It now allows for the time that the timer was late, up to a tick.

After the mend of the failover, the simulated scenarios, 300 drawn fleets and six real scenarios passed
again. By then the hypervisor was stalling the machine, and three overloaded fleets of 1,000 stood for
many seconds. One missed the 2 s for recovery, with its cores held up 60 to 80% of the time. In two pairs
of overloaded fleets side by side, the builds stood alike, with `fresh_share` 0.41 and 0.47 before the
mend and 0.37 and 0.45 after. That is too few runs to tell a cost from noise.

Part was repeated on 47cb82f, after three more changes to pacing, with the machine stalled as badly: the
simulated scenarios, 200 drawn fleets (from 753000), seven real scenarios and `served`. No promise broke.

| failure | cause |
| --- | --- |
| `adapters.toml`: a wait of 15.4 s, against 15 | Stalls made 12,277 ticks miss, and `fresh_share` was 0.48. Simulated, it is 0.82 as before. The bound was left |
| Drawn fleet 753158 drove after 2.2 s | Its only relay was drained |
| `served`: one answer | A stall of 36 ms made the camera read the next trip. After a stall the rule now looks one row on |

The tighter excuse for a voided first command (8790aff) only adds conditions, in both judges. Two of its
doctored cases pass the old rule. The tables hold no discarded command, so only the audit sees its delay.

## Eased stops, batches, limits, pins and late ticks

A fourth model extended the check to these, from the documents and the programs' output. It read the
tests' changes and the search's rules, and none of the nodes' source.

| question | how it is judged | what was tried first |
| --- | --- | --- |
| Does a batch's row reach its own robot? | The served model takes batches and numbers each row. In simulation the fake model's first step gives the cosine of the robot's heading off its goal, and the physics gives it too. They agreed to 0.016 in 14,578 answers | Only the served model, which needs real time and so few seeds |
| Does the envelope hold in real time? | By the commands' own times. Every earlier rule counted ticks, and passed | Bounds on real runs too. A host's delay cannot be told from the robot's, so they hold only in simulation |
| Was a plan's model pinned? | By the pin in force as the plan arrived | |

The rules for eased stops, speed limits and chains had come with those features, and nothing had shown
that they could fail. 22 doctored cases now do, for them and the new rules. Two of those needed a lucky
run at first, and failed on 5 of 40 seeds: from 1 m/s an eased stop is mostly the full brake, so its group
now has a stronger one.

| finding | how it showed | outcome |
| --- | --- | --- |
| Between two commands the speed rose at 3.0 m/s² against a limit of 1.5, and fell at 7.1 against 4 | A tick that waited 10 ms, and then one on time. 1.5% of a slow board's commands, with no fault; none at 38bda4f | Stated in P4. [Milliseconds](milliseconds.md) has the mends that were weighed |
| A tick that had waited ignored a stop button or a speed limit that came meanwhile | A robot at rest was given its first command with the button held | Mended |
| An eased stop rolled past `stop_within_m` in real time | 5.18 cm against 5. After the first mend, following the camera still kept a command for 25.6 ms | Both mended |
| A server with 16 slots and a model with a heavy tail stood its fleet for up to 15 s, again and again | 5 of 5 seeds, with no fault | Mended |
| Turning batches on stood small fleets | 15 of 300 mixed fleets were slow to recover or never drove. Most drove well without the keys for batches | Mended in part: 3 of 600 remain, against 14 |
| Two scenarios missed their bounds for recovery under the new scheduler | 8.0 s against 5, and 2.6 s against 2 | Mended; the bounds were left |

Otherwise no promise broke in 2,600 drawn fleets and 60 runs of real processes, spread over the builds from
0a703bb to d71d3d6. On the last, 7 of 1,200 drawn fleets took over 2 s to drive after their faults.

Wrong guesses: a wait of 30 s in a served fleet looked like starvation, but the robot had plans throughout.
The served model keeps its speed near the goal, and can circle it. And the judge first missed a jolt that
began in a dwell and ran on into a trip.

## Open at 0.2.0

On 40ce8ef, `server-faults.toml` misses its bound for recovery, simulated and real. After every server
was paused for 3 s, the six robots that are pinned to one group stand for 30 s more. It passed on d98a05e.

In a short pool, a robot that restarts every 11 s waited up to 67 s for a metre, and the others at most
30 s. The simulator gives a longest wait of 52 s for `machines.toml` at expiry 500. The likely cause is
that a robot's time spent waiting does not outlast its boot.

With 32 relays and one server, a robot can still spend 7 to 10 s on a relay that has no server.

Drawn fleets must drive within 2 s of a fault's end, and a few in a thousand do not. Those looked into
took 2.0 to 2.5 s, for one of two reasons. A lone robot with two frames a second and a model that is
often late or wrong has too few tries. Or the only relay was drained, which takes 2 s when there is
nobody to hand over to, and the judge's clock starts at the fault's stated end. The bound was left as it is.

## The repeat at c55c6ce

Seed 7310000, beside a full test run: 1,262 passed and 19 failed. None was of P1, P2, P3 or P5.

| finding | cause |
| --- | --- |
| three real runs, each with one to three late or missed ticks | Not proved. Half were a boot's first tick, with a zero command, and no thread had real-time priority. The bare timer did not excuse them. |
| the report counted 50 jolts, and the judge 45 | Leash's: a brake that spanned two trips counted twice. Mended. |
| drawn and mixed 7310358, skipped ticks | The judge's: it ignores a drain that comes while a robot is paused, before its first row. |
| drawn 7310508 and mixed 7310332, figures | The judge starts a wait later after a power cut, and counts a row at the run's very end. |
| `served`, one frame's pose | The simulated camera seems to have read it 10.8 ms late. The answers fit that robot. |
| ten of 1,200 fleets took 2.1 to 6.6 s to recover | All drove under 1.2 m in all. Eight had a dynamic batcher, which runs one call at a time. Not traced further. |

## The repeat at c71442c

Seed 8420000, with nothing else running: 1,274 passed and 7 failed. None was of P1, P2, P3 or P5.

| finding | cause |
| --- | --- |
| `late-ticks`: two robots' first ticks, both zero commands at rest, were 32 and 40 ms late | It is the first tick again, so the load of the last repeat was no explanation. Both ran at 0.133 s, while the fleet's processes started, and had no real-time priority. A new thread may wait for a core where the bare timer does not. Starting the ticks a period or two later has not been tried. |
| drawn 8420077, a command before the base was at rest | The judge's: it holds an eased command for 40 ms, and it is valid for 39. |
| drawn 8420015, and `served` | As in the last repeat: the row at the run's end, and a pose read 8.6 ms late. |
| three of 1,200 fleets took 2.1 to 3.0 s to recover | Not traced. |

## Mending the judge, and P4 in real time

Two repeats had ended with findings that had to be explained away. Each was replayed from its seed on 0.2.0.

| false finding | cause | mend |
| --- | --- | --- |
| Skipped ticks (7310358) | A drain came while the robot was frozen, before its first row | Such a drain counts |
| A wait 1.6 s short (7310508) | The base ended a trip by itself after a power cut, and the next began before the next row | A trip begins a dwell after the last one's end |
| `unleased_share` (7310332, 8420015) | A row at the run's very end | The end is left out |
| A command before rest (8420077) | An eased command lapses after 39 ms, not 40 | So judged |
| A pose read late, in `served` | The camera took the physics' newest state, which could be past the capture, and a body cannot be played backwards | It plays on from an earlier state. The rule's allowance for lateness is gone |
| Slow recovery after a drain | The last relay takes 2 s to exit | The fault lasts that long |
| Slow recovery in 6 of 800 drawn fleets | Three were the model's luck: the only usable server sat in a call of up to 5 s that cannot be cancelled. In the others a lone server's pool was idle for 4 to 7 s, with no fault | See below |

No scheduler can beat that luck, so the premise "any drawn fleet can drive within 2 s" was wrong. Stopping
the clock while the pool was busy was weighed, but it would also excuse a scheduler that fills the pool with
hopeless frames. The bound is now worked out beforehand, from the model's latencies: the least whole number of
seconds that a perfect scheduler misses once in 1,000 runs. It stays at 2 s for 92% of the fleets. The cost is
that it also hides the idle lone server, whose fleets all fall in the other 8%.

The rule for P4 had counted ticks. It now takes the commands' own times, and a stall excuses a pair only by
its own length. On 0.2.0 it finds 618 pairs in `late-ticks.toml`, and 2 in `small.toml`, which has fast disks.
The one short step that the robot may take, a lease's second, must be the same share of a tick on both axes.

## A base in its own process

The lab stamps each command inside the robot's process, and its tables take the robot's word for a command's
tick and frame. `field` trusts none of that. Robots on the installed library send each command to another
process, and the kernel stamps it. Each robot has one core, with a bare timer of its own.

The difficulty was to know a command's frame without asking the robot. Joining the log to the base's record
would have trusted the log. So each frame carries a tag, the model returns it as the rate of turning, and
the limits let any such rate be reached in one step. A swapped row then shows at the wheels as another
robot's tag. The cost is that only the forward speed's envelope is exercised there.

| on 0.2.0, in 45 s | found |
| --- | --- |
| 14 robots, 6 with a base that only knows a timeout; freezes, kills and three takeovers | 148 pairs too sudden, in 30,759 commands |
| a model that is reloaded, and then reverses its rows | 4,417 commands of another robot's plan |
| a model that fills only five rows of a batch | 1,575 logged commands that the model never gave, with the reversed rows |
| a model that says that it keeps history | it drove |

Python robots run the same way, while their interpreter is held for up to 600 ms.

| fault found while 0.3.0 was built | how it showed | outcome |
| --- | --- | --- |
| A base that Python writes broke P4 | Its thread handed a command on up to 19 ms late, and the next on time: 43 pairs in 2,700 changes of speed, the worst at 14 times the rate | Mended: a late command puts off the next |
| A late ramp put off the tick after a lease, past the expiry | By 0.5 to 2.1 ms, in 3 of 600 drawn fleets. The base braked by itself, so P1 held | Mended |
| A fleet stood for good on an idle pool, under the priced scheduler with cells | 3 of 1,000 drawn fleets, all with `max_accel = 0.1` | Gone with the counting scheduler |
| Under that one, a 5 ms model with a heavy tail is left idle for 3 to 4 s at a time | Mixed fleet 9300051, 1 of 1,800 | Open when this was written |
| With 60 model versions, its relay ran out of processor | `served` had `fresh_share` 0.20 to 0.35 in three runs, against 0.85 on 0.2.0, on crowded cores. The simulator charges nothing for scheduling, so it showed 0.96, but took 17 s for 12 | Open when this was written |

Wrong guesses in the new rules: a command 82 µs after `set_task` returned was blamed, though its tick had begun
before. A timed-out call was held for 10 s from when the model read it, though the server counts from sending.
A robot that is shutting down ignores a new trip, which looked like another robot's answer. And Python's own
base may miss ticks whenever its thread waits for a core, not only while the interpreter is held.

With cells, most faults of `relays:0` would have struck a reserve. The scenarios now strike the relay that
steers, and the judge counts from the logs how many faults did, and times each robot's first plan from another relay.

Once, three fleets on a crowded virtual machine all skipped ticks in the same 0.2 s, and no bare timer was late
until its end. Only some robots were hit. The likely cause is the hypervisor's page faults, which put one
thread to sleep and let its core run on. That was not proved, and both judges blame the robots.

## The repeats before 0.3.0

Another model, which had written none of the code, ran all of `check.py` twice, with 0.2.0 as `--older`. It had
12 cores of a busy 32-core machine, and so ran six real fleets at once. No run broke P1 to P5.

| commit | seed | passed | failed |
| --- | --- | --- | --- |
| 1eac629 | 16293000 | 494 | 8: `short-freezes` simulated, `models`, and six real scenarios |
| 32e85dc | 16500000 | 494 | 8: seven real scenarios, and one order of `upgrade` |

| finding | cause | outcome |
| --- | --- | --- |
| `short-freezes`: three ticks after a lease came 0.5 to 1.1 ms past the expiry | A freeze made a zero command late, and that jitter was carried through the next lease's whole ramp. The base braked by itself | Mended for jitter at rest (cb3f34c). **Open** for a moving robot: with freezes of 2.3 ms every 94 ms, 85 of 76,049 ticks do it. There P4 needs the late brake, and this rule forbids it |
| `models`: robots that were pinned to a server with batches of five got single calls, and stood for up to 17 s | The relay sized batches by dividing pinned robots among every version's slots. Simulated, 16 robots drove 155 m, against 472 on 0.2.0 | Mended (9388467): 513 m |
| Real scenarios missed their bounds for waits or recovery, both times: `adapters`, `batches`, `bad-batches`, `eager-plans`, `server-faults` and `everyday-500`, and the second time `everyday-1500`. In `everyday-500`, 244 and then 355 of 400 robots never drove | Crowded cores. All but `server-faults` start together, with 1,100 robots, and the load average reached 130 and 165. The p99 from capture to model was 110 to 320 ms | Run again on the same builds, one or two of them at a time, each met its bounds. That was a test of the cause, and the failures stand. It was not tried whether 0.2.0 does better when so crowded |
| A fault of `relays:steering` struck nobody | In the crowded everyday fleets, the kill before it had struck every relay. In one repeat of `adapters`, the robots changed relay 0.1 s before it, and the lab's counts can be 0.2 s old | Open, in the lab |
| One order of `upgrade` broke down before it began | The check chose a free TCP port whose UDP twin was in use | Both orders then passed. Open, in the check |

Wrong guess: the failure of `models` first looked like turns on a short pool, and so like a rule that asked too
much. The model's own notes showed that it had been sent almost no batches. `bad-batches` had shown the same
loss in simulation, but inside its bounds.

## Promises that no rule covered

`docs/promises.md`, `docs/robots.md` and the changelog were read again, sentence by sentence, against the rules.

| promise | what the check had | what it has |
| --- | --- | --- |
| P4 between *any* two commands | Only neighbours were compared, so the 1 ms could add up | A running sum of what each step lacked picks the few pairs that can be too close. Each is then judged in full |
| A stall of 12 ms costs no tick | Any pause excused a missed tick, and so did a stall of 8 ms | They must also add up to over 12 ms. `brief-stalls.toml` makes some 6,000 freezes of 5 and 12 ms |
| An eased stop ends sooner on a base that only knows a timeout | Nothing | A count of its commands |
| A speed limit and a base's overrun outlast a restart; a hold stops the robot | Nothing | `orders` gives each to deployed robots, restarts them twice, and watches their bases |
| Ticks go on, and images are bounded, while the control thread is held up | Nothing | The robot's program stops that thread in `epoll_wait`, adds 120 MB of frames, and reports its growth. A plan that still drives shows that the thread was not held |

The rules of `field` had no doctored records at all, and it skipped them for a robot that drove too little.
`doctored_bases.py` now spoils a made-up record, which needs no real time.

`brief-stalls` lost no tick. On 63f51e4 it did show the open fault above: one tick came 0.8 ms past the expiry.

## Sharing the cores

The check had started one real fleet for every two cores, whatever its size, and each could use every core.
So the largest started together, each with a bare timer on every core, and three deployed fleets shared the same
last four. Each fleet now waits for cores of its own: one, and one more for every 60 nodes. No bound was changed.

A port is now taken from below the kernel's ephemeral range, and claimed against other checks. Retrying
until both twins were free would have left a gap, since any socket can be given the port while its node restarts.

## The last repeats before 0.3.0

A model that had written none of the code ran all of `check.py` twice, with 0.2.0 as `--older`. It had all 32
cores but no real-time priority, and traced the first failures beside the runs. The judge found no breach of P1 to P5.

| commit | seed | passed | failed | time |
| --- | --- | --- | --- | --- |
| 6ca45b6 | 19340000 | 504 | 2 | 292 s |
| 9289c25 | 19450000 | 500 | 6 | 287 s |

| finding | cause | on 9289c25 |
| --- | --- | --- |
| `deployed`: after a model swap, a lone robot crept for 75 s on a server that had fallen from 8 slots to 1 | Leash's. Calls on dead connections were timed, and doubled each width's level. The new model cleared the errors but not the levels. It struck 6 of 10 swaps, and 0 of 6 on 0.2.0 | Mended: 0 of 16 |
| Drawn 19340078: back in 2.19 s, against 2 | Leash's. The only relay restarted in 30 ms, but nodes dial again only after 1.3 s of silence. 0.2.0 is as slow | Open |
| Drawn 19450038: `leash audit` called P5 broken three times | The audit's. On a short step the guard rounds its brake down. Where a turn crosses zero, acceleration over brake (here 60) multiplies that to 24 µrad/s, and the audit allows 5 | Open |
| Drawn 19450054: the only server got no call for 18 s. The fleet drove 0 m, against 20 on 0.2.0 | Leash's. Three calls put its pace at 521 ms. The robots still counted as servable, so no probe was sent, yet none of their frames was dispatched | Open |
| Mixed 19450080: back in 8.2 s or more, against 3 | Leash's. One slow call each kept two servers out of use. The third was busy for 10 s with no real call, likely a trial of a batch | Open |
| `server-faults`, real: two of 66 robots got no call for 15 s | Leash's, it seems. They stood from the first fault until 13 s after its end, while the 40 servers of `pool` got as few as 7 calls a second. Not traced further | Open |
| Drawn and mixed 19450050: a drained robot ran on | The judge's. The robot was frozen, drained and killed, and the drain was held against its next boot | Mended in the judge |

Wrong guess: the fall to one slot first looked like a model taken for a batcher. The server's metrics gave a
time for only one frame a call, which ruled that out.

`bench/upgrade.py` passed on 835351e with three seeds, and no robot stood. In `./dev run` there, the relay's kill
cost 0 m at expiry 500 and 20 m of 11,461 at 1,500.

Two of those were then mended, and their fleets are in tests/pacing/found. A pool that has had no call for a second is now
probed whether or not its robots seem servable. The audit allows for the brake's rounding where a short step passes through
zero. The second repeat's other failures are open.

A third repeat, on c2f6cdd with seed 20110000, passed 505 of 506 and broke no promise. `drawn-20110107` recovered in 2.07 s,
against a bound of 2. Its cause was not looked for.

## The bound for recovery is 2 s again

Of 4,000 new drawn fleets, 266 would have had a bound of over 2 s. Three of those missed 2 s. In each, the only slot was busy
throughout: twice with calls of 2 to 5 s or more that could not be cancelled, and once with what seems a batch's trial, which
has no deadline. None had an idle pool, which is what the longer bound had hidden, so it is gone. Drawn 19340078 and 20110107 now
recover in 1.0 s, and mixed 19450080 loses no lease.

## Keepers, stamped bases, slowed plans and sites

A model that had written none of Leash added these rules, from the documents, the physics and the audit, which it also had to rule on. It read the guard only
afterwards, to trace findings. So these rules share no code with the audit, but are less independent of it than the earlier ones.

A keeper's commands do not show its wheels, and neither kind of base takes a command when it is sent.

| option | why, or why not |
| --- | --- |
| model each base in the judge | That judges the model. It would pass firmware that ignored a deadline |
| work the speed out from `to_goal_m` | It shows no turning, and nothing while a robot drives across its goal's bearing |
| add columns to `motors.csv` | Other tools rely on its header |
| export `wheels.csv` | Chosen. The physics already recorded each speed and arrival |

`stalled` draws three groups on any base, with limits at the edge of what is legal, and about 100 stalls, freezes, cuts of power and stops in 20 s.
`placed` draws sites. Thirty doctored records show that each new rule can fail.

| finding | whose | outcome |
| --- | --- | --- |
| After 7 s of 60% loss, an ample fleet stayed under a fifth fresh for up to 14 s. 0.4.0 took 2 s | Leash's | [Mended](bugs/loss-taken-for-a-jam.md). `long-outages.toml` now runs in CI |
| A stamped base's blend waited 8.1 ms, and past the expiry, in one fleet of 300 | Leash's | Mended in the guard |
| A broken P5 that was none | the audit's | [Mended](bugs/audit-magnifies-rounding-on-a-curve.md) |
| A keeper's stop of 257 ms was called late | the audit's | [Mended](bugs/audit-times-rest-by-the-next-row.md) |
| A keeper discarded the first zero of a board that restarted in 20 ms, in stalled fleet 7508 | the lab's | The lab gave the new boot reports that the old one had read. Without those, the fleet passes |
| A stall of 11.8 ms cost a tick, in a stop that a freeze of 38 ms had put behind, in stalled fleet 7074 | Leash's | [Open](bugs/stall-after-a-late-start-costs-a-tick.md) |
| Ticks were unconfirmed after a clean exit, in stalled fleet 10108 | the judge's | A pause struck just as the run ended, and so had no record. The judge now takes that one from the scenario |
| A stamped base has a lower top speed, and ends an ease a command sooner | the documents' | Both are now stated |
| Four real fleets missed their bounds for recovery, beside other work. The p99 from capture to model was 82 to 130 ms | the machine's, it seems | On cores of its own `takeovers.toml` had 0.78 fresh, against 0.33 then, and so had 0.4.0 beside it |

Wrong guesses in the judge:

- A relay counts the steps that begin before the expiry once they are slowed, and not before.
- A timeout base's brake may name a plan whose only command was lost, and that loss uses up the stop's spare time.
- A boot begins at its tick 0, which is silent while the base still brakes. A drain before its first row was taken for skipped ticks.
- A fault of `relays:steering` rightly strikes nobody while every relay is dead.
- In real time, the last trip's plan can drive a new trip's first tick. The stop that follows is not for want of a plan.

### Rulings on changed judges

Each of these had been changed after a failing run.

| change | ruling |
| --- | --- |
| The audit excused a frozen stamped write, since a real controller has a limiter | Undone. The lab's wheels did jump, so "kept" was false. The physics is frozen, so the limiter is a new key, `base_limiter`, and no figure moves. With it, a stop is timed at the wheels |
| The search took the whole lag off a stamped row's deadline | Undone. It now calls the audit's `deadline_of` |
| A stamped step's time runs to the lease's expiry, and not to the base's next look | Right: the robot cannot know when the base looks |
| A brake may equal what a timeout base holds, if it undoes one lost rise | Right: a longer step would break P4 had the rise come. The 300 ms are still timed |
| An eased stop has half a tick to spare | Right, as the promises state |
| A keeper's round trip must be under 7.7 ms, and 6.7 in an eased stop | It narrows a stated assumption, of which the robot warns. `stalled` draws 7.6 and 6.6 ms, with stalls of up to 11.9 |
| The search waits for calls under stacked slowdowns | Right: no product can free a slot whose call cannot be stopped. The bounds are the same |
| The fake model spoils answers more where a group is faster than the fleet | Right: otherwise an answer that is marked bad is a legal one. No measured fleet has such a group |
| A test of fault costs has an outage of 2 s, not 1 | It tests the accounts and no promise, but lost the case of a small cost. It now has both |
| `relays:steering` leaves out a relay with one stray robot | Kept. `relays:steering:0` then strikes a full relay, which is harsher. Faults of all `relays` still cover the loss of every one |
| A site with one slot pleads fully for a second at any distance | Right. The test follows a documented change, and still holds the old rule for a third slot |
| A killed robot's clip was compared with the archive's only up to the words "cut short" | Too lax. The test now compares the bytes too |

## One check, and its two faults

A model tester had written a second checker, the *witness*, which ran deployed fleets on all four kinds of base and read the logs' bytes. It is not kept.
This check already judged those bases, and also runs in simulation, across sites and with 400 robots. It lacked batches as they are by default,
VDA 5050, the relays' quorum, and P4 at a ROS base. Unlike the witness, it still makes no faults of a keeper's line, and does not time a deployed robot's syncs.

| failure | ruling | mend |
| --- | --- | --- |
| P1, in stalled fleet 47020 | The judge's. A pause of 2,773 µs held a command back by 2,941, since a paused process wakes up to 200 µs late | A pause lasts until the command that shows the waking. One that held no command back gains nothing |
| P5, in `field`, as a robot reversed | The judge's. A plan's first command [also suits a base that has braked](../docs/ticks.md#margins-in-a-schedule), which reverses sooner. The judge knew only the two ends of that range | The turn is bounded by the lapse, and gets no room without one. A fleet that reversed at each frame had 196 such findings, and the same record now has none |
| `history`: the ROS robot stood under every area's hold | The check's. On ROS, odometry is no position unless the config says so | `pose_on_map = true` |
| `field`: a robot stood for the last 8 s | Likely the check's. Its 14 robots took turns on 16 slots, and the log said so | Open. A pool of 64 slots passed, but another model ruled that this eased the check, so it was undone |

`history` had let a partition put off a confirmed order. No relay now steers without one, so the wheels must obey within a lease and a stop.

### Commands that reached stamped bases too close together

On b9fe3438 the witness saw 133 such pairs with no stall, and 550 near one. It took each time in the subscriber, which can itself be late.
A late reading makes the next command seem early. So two new runs noted both that time and the kernel's for each packet, with 877 freezes of robots.

| time | steps that came over 1 ms too soon, of 9,227 |
| --- | --- |
| the subscriber's | 99, by up to 15 ms |
| the kernel's | 0 |

So the bridge sent in time. The old records have no kernel times, so for them this is an inference. A real controller reads late too, and only
[its limiter](../docs/promises.md#a-base-that-reads-stamps) then keeps the wheels within P4. `history` now judges ROS commands by the kernel's times, with no excuse.

### The witness's allowances

The cases are of 1,067,383 commands on b9fe3438. Each ruling is against the five promises as they were first asked for, without the manual's terms.

| what passed | cases | ruling |
| --- | --- | --- |
| A frame over 500 ms old, under a raised expiry | 28,818 | **Not borne.** Such a robot does not keep the first promise. Its operator chose that, and the default needs no allowance |
| A missed tick after a stall of over 12 ms | 2,815 | Borne from 20 ms on, since a frozen computer runs nothing. **Not borne** below that, where Leash had put the tick off. Two of 243 new cases were such. Aimed freezes of 16 ms cost a tick 9 times in 23 |
| A missed tick after several stalls in one stop | 2 | **Not borne.** The stop's 300 ms and the rates cannot both be kept otherwise. It is a known issue |
| A missed tick while a keeper's line failed | 393 | Borne. The loop ran, and the keeper braked by itself |
| A command that is only a candidate after a crash | 1,602 | Borne for a plan's commands, which were durable with their labels before they were sent. **Not borne** for an early brake, which is logged afterwards. It is a known issue |
| A late command that is only a candidate | 1,158 | Borne. It is logged, and only the base knows whether it was applied |
| Zeros after a crash's last record | 4,403 | **Not borne** to the letter: no record confirms them, and they are part of that known issue. They move nothing, and have no frame or model |
| A logged zero that DDS lost or delayed | 18 | Borne. Each applied command is logged, and the base was at rest or braking by itself |
| An eased stop, a blend, a run-out, a shortened step | 6,633 | Borne. The promise is rest within 300 ms, which was judged apart |
| A shortened step under a stop, hold or limit | 24 | Borne. A whole step would have broken the envelope |
| Pairs too close at a stamped base | 683 | Not needed: see above |
| A keeper's `accept_by` that was put off | 21,308 | Borne. Each plan's age was judged as the keeper took it |
| `list` left an order out, and warned | 1 | Outside the five. A relay that has not caught up now makes `list` exit with 5 |
| A robot that was cut off with a relay drove under a confirmed hold | 8 | Outside the five, and withdrawn. By default such a relay no longer steers |

### The real parts on cd391781

They ran on five cores of a machine whose load average was mostly 10 to 40. The judge found no breach of P1 to P5. The three fleets of 400 robots and `tenth-run` did not fit.

| what ran | result |
| --- | --- |
| three histories, with 358 faults and 8,471 plans, of which 1,886 came from batches | passed |
| 27 scenarios, and one drawn fleet of each kind | 29 passed |
| `deployed`, `upgrade` from 0.4.0, `orders`, `python`, `served` and `batched`; `field` on its larger pool | passed |
| `models` and `loads`, on 76674e03 | passed |

| failure | cause |
| --- | --- |
| `timeouts.toml`: the audit called P3 broken for a stop of 220 ms | The lab's. A robot was held up between stamping a command and handing it over, so its base took that 1.4 ms later. The audit allowed 2 µs |
| `bad-batches.toml`: a wait of 15.15 s, against 15 | Not traced. Other checks shared its cores. A second run had 10.97 s, and the bound is the same |
