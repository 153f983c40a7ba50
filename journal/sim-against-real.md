# Does the simulator predict real processes?

Area: lab. Status: current.

Three things said that it did not. `wifi-mixed` collapsed in `leash sim` and not in `leash run`. Real processes
on one machine drove 3 to 6% less far. And 10,000 robots on real machines drove 0.21 m per server-second, where
the simulator gave 0.28.

The real runs here had three cores of a busy virtual machine, so their fleets are smaller, and they are rough.

## wifi-mixed: a coin toss in both

We looked for a piece of test equipment that differed, and there was none. On that fleet 0.2.0's scheduler had
two stable states, and chance chose between them. One seed in each world could disagree either way. These are
metres per server-second, with 803864e:

| fleet | world | runs |
| --- | --- | --- |
| 400 robots, seeds 1 to 6 | simulated | 0.200, 0.141, 0.114, 0.238, 0.167, 0.239 |
| the same, starting over 0.8 s as processes do | simulated | 0.203, 0.220, 0.139, 0.235, 0.145, 0.243 |
| 400 robots, seed 1, `sync_ms` of 0, 1, 2 and 4 | simulated | 0.176, 0.253, 0.155, 0.169 |
| 200 robots, seeds 1 to 6 | simulated | 0.245, 0.215, 0.177, 0.241, 0.224, 0.213 |
| the same | real | 0.172, 0.208, 0.124, 0.215, 0.161, 0.134 |

The staggered start was our first guess, and changed nothing. At 200 robots the real fleet collapsed more often
than the simulated one. So judge a hard case on several seeds, and by its worst.

## One machine: 0.8 ms

These are medians, in µs, from timers put into a real fleet of 120 strict boards:

| step | takes | whose |
| --- | --- | --- |
| waking for a frame | 89 | any camera's |
| building, sealing and queueing the frame | 150 | the product's |
| the simulated radio's timer, late in each direction | 89, 89 | the lab's |
| sending the frame | 35 | the kernel's |
| opening it, and in a relay scheduling, sealing and sending it on | 219 | the product's |
| the simulated disk's sleep, late | 72 | the lab's |
| three records | 15 | the lab's |

The simulator charges about 0.3 ms for all that. The rest is worth about 3% on a strict board. No piece of the
product's is over 0.1 ms, so there was nothing to win back. The lab's 0.27 ms could be hidden by firing its timers
early, but that would improve a figure and no robot, and bias every comparison with earlier releases.

Two wrong guesses: that the records' writes waited for the file system's journal (a tmpfs changed nothing), and
that relays stalled for 50 ms now and then (only as the run shuts down).

With the mended scheduler and cells, means of three seeds of 40 s:

| fleet | simulated | with `[network]` of 0.1 ms, sigma 1.2, 2,000 Mbit/s | real |
| --- | --- | --- | --- |
| empty, 120 robots | 0.212 | 0.206 | 0.204 |
| strict-board, 120 robots | 0.083 | 0.081 | 0.078 |
| wifi-mixed, 200 robots | 0.249 | 0.243 | 0.236 (0.223, 0.245, 0.242) |

With the counting scheduler, wifi-mixed gave 0.249 simulated and 0.230 real (0.232, 0.225, 0.234). The host's load
average was 80, and answers took 1.2 ms to pass a relay, in place of 0.2. Before the run had a scheduling group
ahead of that load, they took 4 ms and it gave 0.160 to 0.186. The last of the three runs broke P4 once: a command
left 1.07 ms late, unseen by the bare timer, and a whole step of the brake followed on time. In the second, one
robot never had a turn, which no simulated run showed.

With the blend and the renewal, 40 strict boards drove 0.100 as real processes and 0.098 simulated (60 s, one seed, three cores of a busy machine). No stage's mean differed
by over 0.5 ms. A whole fleet on one machine has come 7% under the simulator, which about 4 ms of waiting for cores or the disk would explain. That was not measured.

## Between machines: `[network]`

Real links added about 5 ms before the model and 2 after, with tails of 50 and 14 ms. A uniform jitter has no
tail, and cannot make a frame slower than a plan. Independent draws would also reorder the frames of a batch past
the replay window, which wires do not. So each message takes a lognormal time whose median grows with its size,
and stays behind the link's earlier ones. A median of 0.5 ms, a sigma of 1.2 and 250 Mbit/s give those two means.
The tails' percentiles were not recorded, so the sigma is a judgement.

That explains half of the gap at scale, and not the collapse. With 803864e's scheduler:

| `scale-10000-shift.toml` | m per server-second | longest wait, s |
| --- | --- | --- |
| a tenth of it, simulated, three seeds | 0.257 to 0.260 | 25 to 30 |
| the same with that `[network]` | 0.239 | 20 to 21 |
| all of it, with that `[network]` | 0.242 | 21 |
| all of it, on 91 real machines | 0.205, 0.215 | 68 to 79 |

Real stalls hold up all of a machine's links at once, and last for many messages. `[network]` draws each alone.
That is the next thing to try.
