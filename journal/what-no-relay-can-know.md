# What no relay can know

Area: orders. Status: current.

Each limit below has two histories that leave every running node with the same bits. One history requires the behaviour that is wrong in the other, so
no rule can get both right. Each has a script in tests/known-bugs.

| script | the wrong behaviour | the history that requires it | what was weighed |
| --- | --- | --- | --- |
| restore-from-before-first-operator-steers | A restored relay steers alone, through a hold that only a dead relay has. | The site never had an operator, and one relay did not survive a power cut. | `catch_up = "relays"` always waits. As the default, it would stand every such site. |
| restore-from-before-third-relay-steers | All relays that a backup knows are restored, and steer while a later one is down. So does one relay from before the second. | No relay ever joined, and the site restarts. | A wait for strangers only moves the race. Robots' and servers' lists of relays may be as old, or name a relay that never ran. One relay that was not restored does tell the others of the third. |
| restored-lone-relay-takes-revoked-keys | The relay steers a revoked robot beside a new server. | Nothing was revoked, and the pool was replaced. | No running node has the revocation. |
| the same | With no server, the relay takes a revoked operator's hold or limit. | A rightful operator holds the fleet while the pool is off. | Lifting the order once a server calls its key withdrawn. But a rightful hold whose giver was revoked later looks the same after a restore, and only a lift may end that. |
| cut-off-site-needs-a-watcher | A site that missed a hold drives on, if no watcher has a key. | No hold was given. | Sites have no path to each other, and shared servers need not reach both. The command fails, and status shows a fault. |
| unannounced-site-misses-hold | A hold for all exits with 0, and misses a site that neither the key nor any relay that it reaches has heard of. | No site has joined. | The new site holds its robots until a watcher with a newer key, or a person, frees it. |

Checked by a model that did not write it. The first, third and last rows hold. The others hold only in part, and leave these to try:

- **A later relay.** In the script, the robot and the server list all three relays. Nodes could tell a relay their lists, and the relay could wait for an
  unknown entry until that is retired, as it does for its own. No fix exists only where every list is as old as the backup.
- **A revoked operator.** The relay must take the order, but may not have to keep it. If only this relay can have told the server of the revocation, and did not
  in this boot, then an order first given in this boot came after the revocation.
- **A cut-off site.** No fix exists while no running node reaches both sites. A shared server that does reach both could carry the order.
