# The eased stop

Area: guard. Status: current.

## The problem

At the default expiry most gaps between leases last a tick or two, and each began with the full brake.
`jolts_per_m` was added to count them: 5.8 a metre on the empty scenario, and 10.8 on a strict board.
The speed lost in each gap also had to be won back at a rate 2.7 times lower.

## The options

Simulated under the first release's pacing, as metres for each server-second and jolts a metre. The two
middle rows come from prototypes.

| | empty | strict board | stop from 1 m/s |
| --- | --- | --- | --- |
| the full brake | 0.229, 5.8 | 0.080, 10.8 | 11.5 cm |
| an even ramp | 0.271, 3.2 | 0.114, 3.5 | 12.0 cm |
| a rising brake, within 0.115 m | 0.286, 2.8 | 0.127, 2.9 | 11.5 cm |
| a rising brake, within 0.15 m | 0.299, 1.0 | 0.135, 1.2 | 14.4 cm |

A rising brake wins because short gaps see only its first ticks. The share of the distance that is
driven with no lease rises from 18% to 21% on the empty scenario, and from 22% to 28% on the strict
board. That is why it is off by default, and why every report gives `unleased_share`.

The guard finds, by bisection, the least rise of the brake that meets both the time and the distance. A
closed form exists only while the brake stays under its full rate, which above 0.6 m/s it does not.

## What went wrong in the prototype

All three were found by working through the worst case, before any test saw them.

- A tail uses all of the 300 ms if the board freezes in it, so its commands lapse 1 ms early. The
  prototype did that only while it followed the tail. A full brake that cuts a tail late is as close to
  the limit, and needs the same margin.
- On a base that only knows a timeout it allowed one tick too many. Such a base counts from when a
  command came, which may be nearly a tick late.
- Only a local stop cut a tail. The log's reader also offered early brakes only from leased ticks, so
  after a power cut it could have missed the true command.

The audit had never checked the rate of braking, only that the speed did not rise and that rest came in
time. It now judges each tick of each stop.
