# What stolen host time costs

Area: guard. Status: open.

## The problem

With 4% of its host's time stolen, a fleet of real processes fell from about 0.22 metres per server-second to 0.19. The question was how much
of that Leash can avoid.

## The length of the stalls decides

`empty`, simulated for 30 s on one seed. Every robot is paused for 4% of the time. Relays and servers are not.

| each stall | none | 2 ms | 5 ms | 11 ms | 25 ms | 60 ms |
| --- | --- | --- | --- | --- | --- | --- |
| metres per server-second | 0.240 | 0.239 | 0.236 | 0.210 | 0.131 | 0.128 |
| longest wait, s | 16.5 | 16.5 | 18.1 | 17.5 | 22.1 | 23.4 |

A keeper loses as much. With 60 robots on 30 slots, stalls of 11 ms cost it 11% and a base with deadlines 10%. Stalls of 25 ms cost them 48% and 44%.
The rules bind the commands, and not the wheels.

## Which rule costs what

Each rule was taken out in turn.

| change | 11 ms | 25 ms | why it was not kept |
| --- | --- | --- | --- |
| none | 0.209 | 0.130 | |
| a third of the slack in ramps | 0.211 | 0.134 | Little gain. The first guess was that slack was the main cost. Twice as much gives 0.201. |
| a lease's last tick may run close to the expiry | 0.211 | 0.132 | Little gain, and a stall then costs a tick. |
| a tick waits up to 19 ms for its step, so a late command ends no lease | 0.226 | 0.149 | A second stall, of even 1 ms, can then cost a tick. That breaks P4. |
| [after one skipped tick of a lease, brake, and do not wait for rest](paths/brake-after-skipped-tick.patch) | | 0.154 | The audit found 62 breaches, which were not traced. The log's reader lists no such brake for a base that obeys deadlines, and a base that brakes harder than its config says would be sped up. |
| the same in a stop too | | 0.162 | 280 breaches. |

So with the promises as they are, 1 to 3 points can be won back, and none was taken. More than half of the loss to short stalls is the lease that a late rise
ends. To keep that lease, the log would need a logged way to fall a tick behind a schedule, with its candidates. That was not built. A robot's
own board should give the tick thread [its priority](../docs/robots.md#priority-and-memory).
