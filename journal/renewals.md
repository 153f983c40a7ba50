# Renewing long leases

Area: pacing. Status: replaced by [counting.md](counting.md).

## The problem

At expiry 1,500 there are slots to spare, and what counts is stops. A robot stops when no plan comes
for 250 ms after its lease ends. In `real-board.toml` one answer in twelve is late, and for a third
of the time a fifth of the pool is useless. A second request averts the stop only if the first was
made within 800 ms of the last, and the pool cannot quite afford that.

## Options

From `leash sim` on `real-board.toml`, seed 1. Each row adds to the last one kept.

| option | stops per 100 m | metres | kept |
| --- | --- | --- | --- |
| renew as early as the pool allows; ask again once an answer has failed | 8.3 | 42,780 | yes |
| keep more slots back for second requests | no gain | | no |
| probe a mending server again at once | 8.2 | 42,860 | yes |
| of three frames, use the one that loses least to the tick | 7.3 | 43,020 | yes |
| keep no slots back | 7.1 | 43,010 | yes |
| ask again early, only where that turns a stop into a dip | 6.2 | 43,260 | yes |

We worked out one more and did not build it: in a burst, protect some robots fully and let the others
run with short gaps. It would remove about two more stops for 1.7% of the metres. It would also cut
`fresh_share` on a pool that is only just large enough, from 0.97 to about 0.90.

## What went wrong

- We spent a round of tuning on reserves and rates, which moved nothing. The stops came from the
  arithmetic above.
- Early hedging first seemed useless. Its threshold fell 3 ms after the frame that it was meant to
  catch, so it never fired.
- The time of doubt was compared with a frame's capture and not its arrival, which lost a frame.

## The floor

At this expiry each new instruction costs one answer's time at rest, 1.7% of all ticks. So
`fresh_share` cannot pass 0.983 on the everyday fleet, and it reaches 0.982.
