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
