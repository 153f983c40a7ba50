# A region's status called an unseen site well, and blamed the wrong things

Area: sites. Status: fixed.

**Found by** a model that ran two sites in network namespaces.

| case | it said | now |
| --- | --- | --- |
| Two sites were given addresses of one. | Both are well. | `wrong_site` |
| A site was lent nothing. | Check that the robot's link carries large packets. | `no_share` comes first. |
| A pool's key was revoked, or left a site out. | The line is cut. | It names the key and the pool as causes too. |
| Two replicas ran on one host. | Give each its own key. | Give each its own `replica`. |

**Test.** `Pooled.ASiteIsNotWellOnTheWordOfAnothersRelays`, `Pooled.ReplicasWithOneNameNeedNoNewKey` and
`test_a_site_that_is_lent_nothing_is_told_so_and_drives_once_its_cap_is_raised`.

**Cost.** None.

## Words that said more than was known

- A dead pool made each site's line read `cut`. One site cannot tell the two apart, so its line now reads `silent`. It is `cut` only once another site has heard the same
  servers 2 s later. Without that margin, the last site to notice a dead pool would make the first seem cut off.
- `leash_fleet_elastic_slots_wanted` ignored a site's cap, so an autoscaler bought GPUs that the site could never borrow.
- On a swamped radio the verdict named the radio, while the table still listed the servers as `slow`. The table, the metrics and the verdict now ask one function.
- A server of 0.4.0 does not tell its path, so a long one was blamed on its model. The findings now name both causes.
