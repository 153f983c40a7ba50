# Did any judge get easier?

Area: testing. Status: current.

A model that wrote none of the changes read what happened to tests, checks, specs and promises between 736f6384 and the arrival of the
[witness](host-witness.md), pods, hubs and takeovers. It also tried the witness and `./dev test` with doctored cases.

## What had got easier, and is strict again

| what | how it showed | now |
| --- | --- | --- |
| A void trial excused motion that no stall explains. The audit of a log knows nothing of holds, revoked keys or whose plan it was. | A robot that had to stand drove 0.39 m under stalls, and the test said `NO VERDICT`. | About 60 assertions say `BROKEN PROMISE`. |
| A void trial excused the crash of a command, such as `leash order` or the audit itself, and of a child under `EXPECT_EXIT`. | A command that died by `SIGSEGV` gave `NO VERDICT`. | Both bind. |
| `./dev test` ignored a lane that died. | With stub steps, the lane of `tests/real` was killed, and the status was 0. With a build's lane killed, the run never ended. | Each lane's status counts. |
| `bench/upgrade.py` told each robot of all six relays, and no longer of three. | Read. Orders need that only of relays and servers. | Three again, and the upgrade passes both ways. |

An assertion binds if its failure is a wrong motion at any timing: the restraint stood before the robot started, or the robot had shown it.
One that says "it stands a second after the press" does not, since a stall can delay the press. Nor do the timed stops of `tests/real/timeouts`,
whose own timer sees one core of two.

Binding made no test flaky. The 45 cases in `tests/real` all reached their end and passed under stalls of 25 ms, 3% of the time. At 40 ms and 12%,
38 did, and none broke a promise. Nor did 112 runs of the host's and the library's tests. The cases of `tests/ros` were not run under stalls.

## What stands

| change | why |
| --- | --- |
| The witness's rule | Robots that stand on a calm host fail at once, also beside a hog at the motor loop's priority. So does a relay's crash in a void trial. |
| A void trial is cut short, and `install` stops driving after no verdict | Neither can end as a pass. |
| The eight excuses for single samples | They are older than the witness, and now ask timers that Leash cannot delay. |
| `check_envelope` needs motion by `need` | That still fails on a calm host. |
| Tests of 0.4.0's peers went | Each went with its branch, and such a node is refused. The waypoints' limits are unchanged, on the one path that is left. |
| The promise of orders for robots that are too old went | It spoke only of releases before 505061d9. A robot with no mark of orders is now unheard, which is stricter. |
| `leash order model` no longer needs every site | It names the site that it missed, and exits with 5. |
| A model must remember no earlier call | The promises needed that before, and did not say so. Servers now test for it, and the manual lists what they can miss. |
| The audit, the search and the outside check know persons and pods | Each new branch needs a person or a pod in the scenario. A person's command must match that person's record, as a plan must match an answer. |
| 0.4.0's exported table gains an empty last column | Every older byte is still compared. |
| One test of JSON tensors gives the check 60 s | The check had no limit on time before, and another test has the real one. |

## What is left

- A simulated person gives way only when done with the robot. So neither the audit nor the outside check can tell giving way from handing back.
- A test that fails often waits out its patience, so it is longer, and likelier to meet a stall, than one that passes. A rare hang can therefore be tried again.
  The log keeps `which failed` for each such trial.
- In the C++ suites with no audit, only the marked assertions bind.
- `./dev test` passes with any number of tests unjudged. Only `./dev test all` does not.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### How they are checked

[`./dev test all`](../docs/testing.md) runs all of these. Each test of a robot also asserts that it moved.

- `tests/robot/promises_test.cpp` holds all five through random histories of plans and faults.
- `tests/host` shows that the real tick thread never allocates, and `tests/log` that power loss at any
  call to the disk loses no command.
- `tools/checks/guard-coverage` needs every line and branch of the guard to run. `guard-mutants` needs the
  tests to catch the removal of each rule, and some 500 one-line changes.
- `tools/checks/layers` shows that the guard calls nothing that allocates, throws or blocks.
- `tools/checks/spin` checks every interleaving of four [models](../spec) of
  the design. They count ticks or their quarters, and not real time.
- `leash sim --search` and `leash run` put whole fleets under faults, for [the audit](../docs/audit.md) to judge.
