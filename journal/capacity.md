# Sizing a pool by simulating a sample

Area: lab. Status: current.

## The problem

A user wants to know how far a pool drives and how many servers a `fresh_share` needs, within 10% of a
real run. The curves have no simple form. At expiry 500 the everyday fleet's share rises in a line to
0.83 at 1,200 servers, bends, and needs 1,700 for 0.9. On `real-board.toml` it never passes 0.74.
Both shapes come from the pacing's choices of cadence, so they move whenever the pacing does.

## Options

| option | result |
| --- | --- |
| A formula, or a small model of the pacing | Not built. It would be a second copy of the pacing, and wrong after each change to the first. |
| Simulate the whole fleet on each pool | One 50 s run of 400 robots on 1,200 servers took 34 s of CPU, and an answer needs about 20 runs. |
| Simulate a sample with a fixed number of robots | Wrong where the pool is small. See below. |
| Simulate a sample with a fixed number of slots | Chosen. |

The error of a sample follows its slots and not its robots. Metres for each robot, against the whole
fleet of 400, over 40 s:

| expiry, whole pool | 200 robots | 100 robots | 40 robots |
| --- | --- | --- | --- |
| 500, 1,200 servers | -0.5% (600 slots) | -0.2% (300) | -1.2% (120) |
| 500, 200 servers | -0.9% (100) | -2.2% (50) | -6.7% (20) |
| 1,500, 100 servers | -1.3% (50) | -5.1% (25) | -12% (10) |

A sample therefore has 80 slots. That makes the largest pools, which are the slowest to simulate
whole, the cheapest to sample.

## What failed

- The first floor was 16 robots. Near the bend, pools of 1,629, 1,796 and 1,994 servers then read 0.887,
  0.910 and 0.941, and the search turns such noise into a large change in servers. The floor is now 32,
  and 16 only where no robot waits for a slot.
- Aiming along the line from no servers to a pool that is enough fails when that pool is on the flat.
  At expiry 1,500 the first round tried 175 and 193 servers for an answer of 124. Adding the middle of
  the bracket still took up to 11 rounds on test curves. The first round now looks for the slope, at an
  eighth and two thirds of the aim, and no test curve takes over 6.
- Measuring distance for 60 s read 5.5% under the whole fleet's 120 s, partly because every robot first
  turns round. It now runs for 120 s, and reads 3% under.
- A file's unit could be guessed from the size of its numbers, and its failed calls skipped. Either
  gives a confident wrong pool, so both are errors.

## Measured latencies

Fitting the lognormal and its tail was the cheap way, but a model with two modes has no such fit, and at
expiry 500 the share depends on just how many answers come within each 67 ms. The fake model draws
from a list instead. The list is in the scenario's text, so `leash run` and the audit need no second file.

## What remains

A fleet that dwells needs a sample of about 180 robots to keep its demand steady, and its whole
duration on each pool. That costs five minutes of CPU, against under one for the everyday fleet. Its
metres also differ by a few percent between samples, so a smaller pool can read a little further than a
larger one when both are enough.

## Accuracy and time under the first scheduler

Measured up to 38bda4f, before frames were scheduled by value and price.

`bench/capacity/check bench/capacity/*.toml` asks for a share of 0.8 on three fleets that the method
was not tuned to, and runs each pool of each answer as real processes, once for 50 s. All 14 runs are
in [`bench/results/capacity.csv`](../bench/results/capacity.csv). The table gives the answer against
the real run.

| fleet | pools | `fresh_share` | metres |
| --- | --- | --- | --- |
| 150 robots, a model with two modes, three expiries | 41 to 368 servers | -1.5% to +2.2% | -0.1% to +5.5% |
| 260 fast robots, most of which dwell; no cancelling | 7 to 39 servers of 4 slots | -1.2% to +3.1% | +0.1% to +1.9% |
| 70 robots, a lossy radio, slow spells | 21 to 175 servers | 0% to +1.9% | 0% to +4.0% |

On the everyday fleet at 500 ms it reads 4% low in metres, because the sample's small pool stands idle
a little more. No answer for more than 400 robots has been checked against real processes.

The time depends on the sample and on the scenario's duration, and hardly on the size of the fleet.
Both tables come from a virtual machine with 32 AMD EPYC cores that other work kept overloaded, which
stretches the wall times.

| input | CPU | wall, `--jobs 4` |
| --- | --- | --- |
| 10 robots | 11 s | 7 s |
| the everyday fleet, 400 robots | 46 s | 23 s |
| 60,000 robots | 57 s | 30 s |
| `real-board.toml`: faults, 130 s | 97 s | 42 s |
| `uneven.toml`: dwelling and faults, 160 s | 319 s | 149 s |
| `scale-10000.toml`: dwelling, 180 s | 309 s | 158 s |
| 1 robot and 5 million latencies in 109 MB of CSV | 2 s | 2 s |

## Relays, and the base's timeout

A sample used to scale its relays down, and needed 30 slots for each. Once a site steered with as few relays as it
needs, that saved nothing, and could leave a fault of the steering relay with no standby. A sample then kept them all.

An answer of 10.6 m/s was reported for 22 robots, 2 servers and 3 relays that drove 7.3. The report gave no model.
Our first guesses were the sample and the simulator, but so small a fleet is simulated whole, and 803864e's simulator
was near its real processes. These are runs of 40 s, on one busy core unless marked:

| each server, on 803864e | simulated | real | over KServe | over openpi |
| --- | --- | --- | --- | --- |
| 72 ms, batches of 16 | 15.6 | 15.1 | 14.3 | 15.3 |
| 72 ms, its own batcher of 8 | 12.3 | 10.9 | 10.4 | 9.9 |
| 100 ms, batches of 4 | 8.0 | | 7.0 | |
| 200 ms, expiry 1,500 | 9.6 | 9.4 | 9.5 | 9.6 |
| 300 ms, 11 slots; three cores | 10.4 | 10.4 | | |
| the same, with leases 40 ms shorter | 7.3 | 7.3 | | |

The last two rows give the report's figures: `leash capacity` said 10.4, and had no key for a base's timeout, which
ends each lease that much earlier. We chose that model to fit, so this shows that the timeout is enough to explain the
gap, and not that it was the cause. With `base_timeout_ms = 40` the answer is now 7.5, and real processes drive 7.4.
On three cores, today's answers for the first four rows are 1%, 6%, 9% and -1% over real runs, the second and third
over KServe. The simulator gives an adapter no time of its own.

## The sample under the counting scheduler

Each answer is for the scenario's own pool and expiry, against `leash sim` of the whole fleet with the same seed.

| fleets | metres | `fresh_share` |
| --- | --- | --- |
| 20 of `scenarios/`, 20 to 400 robots | -3.8% to 0% | -2.2% to +0.8% |
| 18 drawn warehouses with over 110 servers | -4.9% to +1.6% | -3.7% to +1.1% |
| 2,000 robots on five pools, two of which batch | -3.5% to +3.2% | -1.6% to +2.0% |
| `scale-10000.toml`, from a sample of 160 | -2.5% | +0.1% |
| 600 to 1,000 robots on three batching pools, expiry 1,500 | -0.9% to +0.7% | -5.0% to +0.8% |
| 22 robots, twice, simulated whole | 0% | 0% |

A batching pool was the slow case: 80 slots of 16 rows carry 2,000 robots. At expiry 500 such a slot now counts as a
quarter of the rows that fit in half the expiry, so the sample has 20. That cut one sample from 2,000 robots to 534, for
an error of 3%. Half of the rows would have been too few: 4, 8 and 16 such servers drove 15.1, 15.4 and 16.8 m a
server-second. At 1,500 they drove 28.6, 27.5 and 27.8, so the weight grows with the expiry.

Keeping every relay was wrong for a site of 100: their greetings took a third of a sample's time. It now keeps 16,
unless a fault names one. With the first weight alone, `scale-10000-batching.toml` took 1,084 s of CPU. It takes 202 s.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Measured latencies

| | accepted |
| --- | --- |
| layout | one number a line, or columns divided by commas, semicolons or tabs; headers, quotes, empty lines and comments that begin with `# ` |
| left out | titles, and a `sep=;` line. With a remark: a total, mean or the like at a table's end, and a row that sums those above it. Any other summary that is slower than every call is refused |
| encoding | UTF-8, or UTF-16 with a byte-order mark; any line ending; at most 256 MiB |
| numbers | `350.5`, `3.505e2`, `350,5`, `1,250.0`; from 0.1 ms to 600 s |
| unit | in the cell (`0.35 s`), in the heading (`latency_ms`), or from `--unit` |
| column | the only one, the only one that has a unit or is headed like a latency, or `--column`. A remark names the other columns of numbers |
| batches | a column headed `batch_size`, `batch` or `frames` gives the curve too, for sizes up to 64. If `batch` or `frames` only counts up, the times must rise with it. Past 64, it is ignored with a remark |

An empty cell, `NaN`, `#N/A` or `timeout` is an error, since leaving out the slowest calls would flatter the
pool. Write the time that such a call took. So is a number like `1.250` whose mark could be for thousands.
Each row must be one call, so a histogram or a table of percentiles is refused. A lone column with decimal commas needs a heading.

### Method and accuracy

The command runs the shipped pacing in the [simulator](../docs/scenarios.md#the-simulator), for at most 600 s of the scenario. It simulates a sample of a
large fleet, so an answer takes a few minutes of CPU. A sample has at least 32 robots that want to move, and 80 slots for each pinned version, or fewer if they batch. Its pods are about as large as the fleet's.

Metres a second of 22 robots, 3 relays and 2 servers, for 40 s on three busy AMD EPYC cores:

| each server | `base_timeout_ms` | the answer | `leash run` |
| --- | --- | --- | --- |
| 300 ms, 11 slots | 40 | 7.5 | 7.4 |
| 72 ms, batches of 16 | 0 | 20.8 | 20.6 |
| 100 ms, batches of 4, over KServe | 0 | 9.7 | 8.9 |

`bench/capacity/check FLEET.toml` makes that comparison for each pool of an answer.

### Measured latencies

For a model that batches, `leash server server.toml --check` prints a `curve` to pass as `--curve`. Times from inside the model's process leave out decoding and
the connection, and so promise too much. Give `--latencies` too, or the scenario's spread and tail still apply. If the two disagree about one frame's
median by over 5%, the quicker is scaled to the slower, and the answer says so.

### The radio

With [`[[radios]]`](../docs/radios-and-places.md#radios) in the scenario, each answer also says how many cells the wanted share needs, given
enough servers. The radios keep their share of crowded cells. If no number of cells gives that share, the answer is for nearly the
most. In the JSON, each expiry then has `radio`, with `cells`, `cells_needed` and `fresh_share`. A `radio_down` fault rules that answer out.

### Accuracy

On 49 fleets of 20 to 10,000 robots, the answer's metres were from 5% under to 3% over a simulation of the whole fleet. Real processes have checked none above 400.

`bench/capacity/check FLEET.toml` compares each pool of an answer with real processes. In three such checks, those drove 1 to 8% less far.
