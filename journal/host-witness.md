# A witness decides which trials in real time count

Area: testing. Status: current.

[The tests' README](../tests/real/README.md#a-host-that-stalls) gives the rule. This note gives its reasons.

## The problem

One run of CI failed 52 tests of sound code. In `Faults.KilledRobotsStartAgain` the fleet drove 0.24 m, where it must drive 1 m and
usually drives 17. A slow disk did not reproduce that (17 m), nor did 24 busy loops (15 m). Stalls of the whole core did:

| stalls | real processes, metres | simulated, share of a calm run's metres |
| --- | --- | --- |
| 11 ms, half of the time | 12 to 14 | 0.98 |
| 25 ms, 4% | 11 to 13 | 0.73 to 0.85 |
| 25 ms, 10% | 5 to 7 | 0.40 to 0.45 |
| 25 ms, 35% | 0.4 to 0.5 | 0.07 |

No promise broke. A robot that misses a tick brakes, and must show rest before it drives again, so it rightly stands on such a host.
The records of that run of CI were not kept, so stalls are its likely cause and not a proven one.

## The design

One program, `tools/witness.py`, serves CTest as a launcher, pytest as a module, and the shell checks as a command. It is in Python, so the
builds for sanitizers and for Arm need no copy. A shared `main` for GoogleTest was not built: it would serve one language, and its timers would run
under the sanitizer or the emulator.

- **The witness never sees the result when it judges the host.** To repeat only failures would let a test that fails half of the time pass.
  The one exception is [a missed tick amid short stalls](bugs/ticks-skipped-with-no-witness.md).
- **Each timer is a process at priority 60**, outside the trial's session. Nothing that a test freezes or Leash runs can delay it. The kernel's
  count of stolen time is no use: it read 40% while a fleet drove 16 m.
- **A trial gets two cores.** Timers on 32 would void 16 times as often. A timer that woke every 2 ms cost 2.5% of its core, so it wakes every 3.
- **A void trial runs on**, since it can still show a crash or a broken promise. Under heavy stalls each of a C++ test's waits takes its whole minute, so
  the launcher ends a void trial after 100 s, or after 15 s once `LEASH_RETRY_UNTIL` has passed.
- **The cost is bounded** by three trials, by four minutes for a test, and by `LEASH_RETRY_UNTIL` for the run. Between trials it waits up to 5 s for
  one calm second, or a short test would spend all three in one bad spell.

## The first rule

Each test of `tests/real` ran once in each setting, 14 at once on four cores, beside compilers. Each rule was then applied to the recorded stalls.
A *false failure* is one that the rule would have let stand.

| a trial is void if a core | no added stalls: void, of 523 | 25 ms stalls, 1.5% or 4%: false failures, of 7 | 25 or 40 ms, 0.4%: void, of 579 |
| --- | --- | --- | --- |
| loses 400 ms in all | 0 | 2 | 1 |
| loses 100 ms within 2 s | 10 | 3 | 12 |
| stalls once | 23 | 0 | 272 |
| **loses 100 ms within 2 s, or 0.5% of the trial** | 10 | 0 | 172 |

A fixed sum suits only tests of one length. The window alone misses steady light stalls, which stop the keeper under QEMU: it needs seconds of calm on end.
To void on any stall would leave long tests with no verdict, since this host stalled a core for over 12 ms about once in four minutes. Under the share,
one stall of 25 ms still voids any test of under 5 s, which is cheap to repeat. A longer test that one stall can fail names its moment with `needs_calm`.

Three tests failed at 0.4%, and the rule let that stand. They were crowded: 3.5 tests to a core. With 1.5 to a core and a lighter rig, the same three passed twice each under
those stalls. `test_a_policy_that_samples…` is the most sensitive to ordinary load: it took 31 s with cores to spare and 80 s crowded, and may take 120.

Under stalls of 10% to 35%, over 400 C++ trials and about 150 in Python were void, and none reported a crash or a broken promise.

## What went wrong on the way

- **A hog looks like a stall.** After a real-time thread has held a core for 950 ms, Linux gives ordinary threads 50 ms, ahead of the witness too. So a spinning motor
  loop would have voided its own trial. A second, ordinary timer shows the hog. At first any starving of that timer made the whole trial count, and six stalled trials then
  failed on crowded cores. Now only the short stalls beside it are left out.
- **A test can stall its neighbours.** The kernel here does not preempt itself, and one `read` of a 127 MB program held a core for 50 ms and then 30. The rig did that as it
  started, which left six tests with no verdict. If Leash ever makes such a call, its tests will say `NO VERDICT` every time. They will not pass.
- **Linux shares a core out by session.** Eight busy loops in the fleet's session cost it 3% of its metres. In sessions of their own they cost 65%. Each program of a site has
  a session, so each trial now has one too. For the same reason, `chrt -i` yields only within its session.
- **One test's timeout ended all of pytest.** The alarm rang in the process that forks the tests. It now rings in the trial, as a failure like any other.
- **The rig was load.** It compiled the ROS node anew for each test, and parsed all of a robot's events at each look, in the process that serves the model.
- **DDS calls at every port of its domain.** The domains of `tests/ros` cover ports 7,650 to 32,650, where the sites had theirs. Once both suites ran together, a test's
  controller fell silent, as it does on a datagram that is no command. Sites now use ports from 61,000.

## Stalls that the rule let through

A run of CI on a stalling host failed three tests of `tests/real` in trials that counted. Their folders were kept.

| test | what the records show | mend |
| --- | --- | --- |
| a keeper's slow link | Round trips of 9 to 60 ms on an undelayed line, and 317 late commands in 31 s | Short stalls add up. The wait for the words is like a wait for motion. |
| training rows | A tenth of the commands were read 7 ms late or more, and one left late at the change of task | Likewise. The test changes task again until the wheels show a clean change. |
| a rescue's audit | One gap of 81 ms, which cost three ticks | One stall of 30 ms voids a trial. Each missed tick is matched with the witness's record. |

The witness's own records were not kept, so stalls are the likely cause of each, and not a proven one. The first rule's mistake was to take a stall of under 12 ms for harmless. That holds only for one alone.

To void on any stall was rejected again. With 6% of the cores' time stolen, a quarter of 645 trials met one of 12 ms, and all of them passed.

Each row below ran every test once, on eight cores, and looked at each trial's result whether or not it was void.

| added trouble | trials | void | failed, in a void trial | failed, and it stood |
| --- | --- | --- | --- | --- |
| `tests/real`: 2 to 7 ms for 5% of the time, 13 to 29 ms for 1% | 646 | 482 | 3, one by a slip in the rig | 0 |
| the same, with 1 to 7 ms for 10%, 25 ms for 2%, and 100 to 250 ms for 6% | 647 | 590 | 8 | 0 |
| the same, just under the rule, with a busy loop on each core, and each line of a console 30 ms late | 647 | 123 | 0 | 1 |
| C++ in real time: 1 to 7 ms for 12%, 25 ms for 2%, and 100 to 250 ms for 3% | 599 | 311 | 2 | 0 |
| the fleets, in four patterns of 1 to 12 ms for 6% to 35% | 306 | 282 | 6 | 0 |

No trial reported a crash or a broken promise. The failures in void trials led to three more flaws:

- **Retraining from one rescue** failed 4 of 12 trials that counted, and none of 12 on a calm host. One lost tick takes 2 s of rows out of the table, which is a whole move of the lesson. Such a trial is now void. Of 16 more, 8 were void and 8 passed.
- **A lone GPU's error** never reached the status in 1 of 24. The server stops batching within a second, so the test has one brief chance. It now lets the model recover and fail again.
- **The rig's robot ended by `_exit`**, and could lose its last warning.

By reading, the rig's robot also dated each command by when it was read. A held-up reader could thus show motion after a hold, which fails any trial. It now takes the kernel's stamp.

## What is left

- Only the fleets and `tests/real` audit logs. In the other C++ suites, a wrong command fails a void trial only if its assertion says `BROKEN PROMISE`.
- The witness does not see a slow disk, which `tests/real/disks` uses, or a wait behind ordinary programs, or a stall of another core that holds a kernel's worker.
- `tools/stall.py` is a thread, so Linux moves urgent threads away from it. It cannot imitate a hypervisor that takes two cores in turn.
- Eight places in `tests/real` still excuse one sample or bound by a stall. They ask the witness's timers now, and not ordinary ones, which Leash's own load could delay.
