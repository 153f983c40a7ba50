# A test run of under fifteen minutes

Area: building. Status: current.

`./dev test` took 27 to 61 minutes on 32 cores, and four of nine runs failed, mostly on tests in real time whose host had stalled. [The witness](host-witness.md) deals with the stalls.
This note is about the time. Its stages ran one after another, and an estimate gave 425 core-minutes, so even perfect packing would have taken 13 minutes. Both the work and the order had to change.

## Less work

| change | gain by itself |
| --- | --- |
| Compile eight files as one, in the release build too | Everything builds in 55 core-minutes, against an estimated 89 or more. A scheduler's file takes 7 s, of which 6 s go to parsing the project's headers. |
| Lint only files whose source, headers or rules have changed | Up to about 75 core-minutes. A changed `.proto` still brings nearly all of them. |
| Run Spin and the guard's mutants only when their inputs have changed | The mutants take 70 s of about twelve cores. |
| Move fuzzing, other platforms and open bugs to `./dev test all` | Over 40 core-minutes, estimated, and two minutes in which nothing else could run. |

The linter still reads each file by itself, since some rules look only at the main file. The guard is compiled file by file, so that mutants can replace one.

## A better order

Tests in real time mostly wait, so they start right after the release build, and everything else runs beside them at idle priority. `tests/real` has a worker for each core, and takes three minutes.
On a calm host, with every core busy at idle priority, none of its trials was void.

The longest chain is the ASan build and then its simulations, which run nine times slower than in the release build. They are the largest piece of work that is left, at over 100 core-minutes.
The slowest few start first, at a higher priority.

## The result

Each row is one run from a fresh clone and an empty compiler cache, on a calm host, with the packages installed and little to lint. Both passed.

| | the ASan build ends, s | all ends, s | core-minutes |
| --- | --- | --- | --- |
| the ASan build at idle priority, with Spin due | 500 | 973 | 446 |
| that build ahead of the other idle work, with Spin left out | 374 | 897 | 430 |

The cores were busy for nine tenths of the second run, so a better order can gain little more. A slower host, or a change to a `.proto`, takes it over 15 minutes.

## What failed

| idea | result |
| --- | --- |
| A precompiled header of the standard library, fmt and protobuf | No gain on four files. Their time goes to templates that the project's own headers instantiate. |
| A larger heap before g++ collects garbage; huge pages | 6% and none, on one file. |
| A smaller quarantine or no allocation stacks for ASan | 15% each, on one test. Both find less, so neither is used. The profile is flat. |
| Several runs of CTest in one build at once | Each listed the tests into the same files, and garbled them. One run now lists them first. |
| Idle priority, to yield to another terminal's tests | Linux shares cores out by session first, so it yields only within its own. Each real-time trial therefore starts a session of its own. |
