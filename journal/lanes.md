# Cadence and lanes

Area: pacing. Status: replaced by [counting.md](counting.md).

## The problem

A 300 ms server joins leases from every third frame, a 350 ms one from every second, and a 430 ms one
not even from every frame. `uneven.toml` has all three.

## Options

From `leash sim`. The first five are seed 5 at commit 89dd59e; the last is the mean of three seeds.

| option | switch | empty, m per server-second | uneven, metres |
| --- | --- | --- | --- |
| fixed cadence, every second frame | `FIXED=133.3` | 0.222 | 6,162 |
| fixed cadence, every third | `FIXED=200` | 0.070 | 3,803 |
| one cadence, from the pool's mean latency | `NARROW=1000` | 0.221 | 7,070 |
| lanes, and the slowest servers left idle | `LEFTMS=1000` | 0.222 | 6,826 |
| lanes, and the slowest servers as fillers | | 0.221 | 7,140 |
| **the same, and starting robots get the fastest servers** | | **0.221** | **7,450** |

Fillers raise the wasted share from 6% to 14%, since a quarter of their answers are late and more are
overtaken. We keep them: the servers would otherwise idle, and metres are what is paid for.

The last row came from a search in the one-robot model, with a price on each kind of server. It put
four or five fast servers at the start of every turn, at the slower cadence, and none after.
[Strides](strides.md) later made that head start needless, and it was removed.

## What went wrong

- **The first design chose a server for each frame**, and skipped a frame whenever a fast server was
  free. Several robots bet on the same server, and fast servers idled more than slow ones: 6,520 m.
- **Lanes at first cost 10% on a pool of equal servers.** Noise in each server's mean made some look
  slow, and they were refused work. A server now counts as different only beyond three standard errors.
- **Dropping lanes that are too narrow** left a small mixed pool with one lane that no server fitted.
  The fault search found it. Narrow lanes now merge.
- **An answer that sat in a paused relay's socket counted as good**, with a latency of seconds. The
  relay then thought every frame hopeless and never asked again. Both the search and the outside
  check found it. Late answers no longer count, and a hopeless frame is still tried once a second.
