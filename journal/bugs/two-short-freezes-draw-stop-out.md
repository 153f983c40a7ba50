# Two freezes of 25 ms in writes make a local stop take over 300 ms

**Found by** a model testing the latest fixes.

**Showed.** `base_timeout_ms = 200` at 0.4 m/s, as in docs/robots.md. A local stop. The process is paused for 25 ms
inside `send()` of each of the first two brake commands, after the write, so the base got neither late. The pauses are
aimed; by chance this needs a `send()` that takes a while. The running loop goes silent at 0.24 m/s, and the base keeps
that for its timeout. Rest comes after about 320 ms: 8 of 8 stops. With `--before`, about 345 ms; with `--ms 80`, 375
ms, although the board ran again at 195 ms (8 of 8 each). Rest is worked out from the commands that the base received
and its timeout.

**Cause.** `Guard::sent` sets `lost_` at the second late write (d6cfd46), so that a stop is not drawn out "for longer
than the base's own". But the base's own timeout starts afresh from that last write, so silence is the slowest choice
left.

**Fix.** None yet.

**Test.** `tests/known-bugs/ticks/two-short-freezes-draw-stop-out.py`, which is expected to fail.
