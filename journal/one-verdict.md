# One verdict, from what should be there

Area: status. Status: current.

**Problem.** The fleet was judged four times: cause by cause in the watcher, again in the region's copy, by each node's `/readyz`, and by
alert rules on raw metrics. Each judged only what it happened to see. So a second failure, a restart or a silence could end a finding.

**Choice.**

- Each site is judged once. The region first merges what all sites hear of shared servers, and hands that to each.
- The level comes from all robots, and all servers, that are out of work. Causes only explain it.
- The node that knows a fact states it: a relay its members and its `http`, a relay a server's health, a robot its odometry.
- Alerts on the fleet read the watcher's verdict. A watcher that gives none is itself a critical alert.

**Figures.** `AddedFailures.NeverLowerTheLevel` adds 150 drawn failures to 40 robots or 20 servers. Judged cause by cause, 11 of its 12
seeds failed. With the sums, none does.

**Options that were rejected, by reasoning.**

| option | why not |
| --- | --- |
| Sum servers by their slots. | A server that turns slow cuts its slots, so the failure would shrink its own weight. A pool's loss is still also judged by slots. |
| Call every site that hears no shared server a fault. | Each site must plan some slots, even in a region with no pool. It takes another site's word, or robots that take turns. |
| Let a server judge its own readiness by its calls' times. | Late calls are cancelled at a budget that depends on the robot, and plans over a robot's limits are on time. |
| Let the least round trip creep up. | A standing queue would pass for the route, and the scheduler books the line by that figure. |
| Compare a dead relay's last keyring with the others' for good. | Each later change of keyring would raise a critical alert. |

**Cost.** None in metres. Alerts now need a watcher. A site with only its own servers, in a region that shares others, needs `--max-slots 0`.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A short pool

A pool is *short* while robots must take turns. Whatever the verdict, status then has a `Pool` line. That line says about how many servers would
give plans for 90% of the time wanted. If the pool has several versions and pinned robots wait, the line names their versions in place of a count.
[`leash capacity`](../docs/capacity.md) is more exact, and also tries a later expiry.

### Silent nodes

A robot or server that exits cleanly says farewell, and dials for up to 3 s until a relay answers. Status then does not miss that node. If no relay
heard the farewell, status cannot tell an exit from a death, and says "silent (stopped, dead or cut off)". A node whose key was revoked is silent too.

| a silent | is remembered for |
| --- | --- |
| robot | an hour |
| server | an hour, or a day while the pool is short |
| relay | ten minutes, or for as long as another relay lists it in `relays`, or needs it for orders |

To forget a node sooner, restart the relays and then the watcher. [Hubs](../docs/hubs.md#see-who-is-in-trouble) remember robots even then. Only a watcher remembers the robots and calls of a relay that has died, so prefer
to give `leash status` a watcher's address.
