# Why each stated limit stays

Area: status. Status: current.

[The known issues](../docs/known-issues.md) list gaps that the manual describes. A gap may stay only after a real attempt has failed, or where no fix
is possible. Those of relays are in [another note](what-no-relay-can-know.md).

## No fix is possible

Each row has two histories that give Leash the same input. The second requires what is wrong in the first.

| the wrong behaviour | the history that requires it | what Leash does instead |
| --- | --- | --- |
| With `cannot_name = ["request"]`, a proxy crosses two replies, and a robot drives another's plan. | The model itself gave that plan for this frame. The reply has no byte that depends on the request. | It refuses such a model unless the operator excuses it. [More](bugs/crossed-replies-with-no-echo.md) |
| With `cannot_name = ["version"]`, reloaded weights are logged under the old version. | Nothing was reloaded, and a sampling model gave that plan. | The same, and the log says that the operator vouched. [More](bugs/metadata-version-stale.md) |
| With `camera = "rendered"` or pretend hardware, a robot drives on a stuck picture. | A robot stands, or faces a bare wall, in a scene with no noise. Its pictures are equal, and it must set off. | The check is on unless the config says otherwise. |
| A driver stamps a frame later than its stated lag, so the frame is older than P1 counts. | The scene was the same a moment later, and the stamp is true. Every still scene is such a case, and each start from rest may be in one. | It takes a stated lag off each stamp. |
| After a power cut, the log gives candidates for the last ticks. | Take a stop at tick n. The brake may not wait for a disk (P3), so the power can fail before any byte tells of the stop. The disk is then as if there had been none. | Every command of both histories follows from a schedule that was durable first. The reader lists both. Only one sync of doubt is forced: the 500 ms before a start is logged are a choice against wear. |
| A crash loses the last holds, causes, refusals and track. | Nothing happened. These too take effect without waiting for a disk. | Each window is stated. That they exist is forced. Their lengths, from 0.1 s to a minute, are a choice against [a card's wear](bugs/card-wear-understated.md). None of these records is confirmed to anybody before its sync. |
| A worn card loses confirmed writes. | A power cut came before those writes. The files are the same. | The archive has a copy. P5 needs one block for each plan, or 3.4 GB a day at ten plans a second, so wear can at most be halved. |
| Whoever can write a log's folder can forge it. | The robot wrote those bytes. A signing key would be on the same disk. | Folders are closed to other users, and the archive has its own copy. |
| A stolen key acts as its node. | The node itself restarted, or moved to another address. | Status names a doubled key, and `revoke` ends it. |
| A log folder that Leash did not make stays open to others. | The owner opened it on purpose, for another program. [Closing such folders was tried](bugs/logs-readable-by-all.md), and broke those programs. | Leash closes its own files. |
| A robot drives through a ROS hold whose publisher never reaches the bridge. | There is no such publisher. No packet of it arrives in either history. | A stop node's silence stops the robot. |
| A restraint is lost in a power cut just after it was set, or on a disk that refuses it. | It was never set. The brake may not wait for a disk, so the disk can be the same in both. | It saves at once. To hold every robot after a power cut would close the gap, but each would then need a person. [More](restraints.md) |
| A dead disk loses what the archive lacks. | Nothing more happened. A robot must brake, and log that, with no radio. | It [sends the open segment](archive-open-segment.md). That some is lost is forced, and the minute is a choice against the radio's load. |

Two more follow from finite room: an outage of the disk, or a run of incidents, can outlast any memory or card. The 256 records and `clips_mb` are choices.

## What status cannot see

| limit | why |
| --- | --- |
| A robot that keeps over 40% of its speed is green. | Sound robots on a short pool keep as little as 46%. [A higher threshold](green-needs-evidence.md) would name them too. |
| With no watcher, a dead relay's robots are not known. | No running node has heard them. Status says that they are not known. |

## The fault is in the user's part

| limit | why Leash cannot mend it |
| --- | --- |
| `fork()` costs ticks with a program's own `MotorBase`. | The kernel holds every write to a private page until the fork ends. `send()` is the user's code, and may write any page. Leash could exempt only all of the program's memory from forks, and the child could then not run. `posix_spawn`, a keeper or a `descriptor_base` avoid the cost. |
| A sampling policy with no `committed` input splits the difference between its plans. | Each plan is fresh, whole and the model's own. Leash sees no obstacles. It cannot send the input unasked, since a model may refuse an input that it does not know, and would not use it. |

## A fix is possible, and would be a new feature

No promise covers these, and [the manual](../docs/security.md) tells the operator to keep such links on a trusted network.

- Logins for pages, metrics and `leash.serve`, and authentication of a keeper's UDP frames. ROS, MQTT and GR00T have their own owners' protocols.
- Less power for a stolen key. A robot's can pose as its relay, and draw a share from each. A server's can plan for any robot. An archive holds every site's secret.
- Rights for each operator, so that one cannot lift another's order.
- Forward secrecy on links to relays. It costs a slower handshake, and nodes of 0.4.0 would have to agree on a second cipher.
- Saving tasks through a crash. A robot that restarts is parked, which is safe.

## Never tried

No physical robot, keeper, CAN device, Wi-Fi card or commercial fleet manager was at hand. That is a lack of evidence, and the README says so.

## The check

Checked by a model that did not write it. It corrected four reasons, which stand above as it gave them. It also refuted two proofs that status cannot
see a full radio cell. Robots that share a cell get quicker when others in it are slowed, and the kernel's `SO_TIMESTAMP` would tell a relay's own queue from the air.
Neither was tried, so that bug stays open.

The last three rows of the first table, and the sentence on finite room, came later. A model that did not write them checked them by reading.

It refuted a fourth: that Leash cannot know of a wrong `cmd_vel_timeout_ms`, or of a node that restamps commands. Such a base runs like a sound one only because the
bridge never asks. The timeout is a ROS parameter of the controller, and the bench test tells the bases apart by odometry, which the bridge has too. Only a change
after the last look cannot be seen. The bridge [now asks](bugs/wrong-stamp-timeout-goes-unseen.md). A probe was not tried, so a remapped topic and a node that restamps stay open.
