# What no relay can know

Area: orders. Status: current.

Each limit below has two histories that leave every running node with the same bits. One history requires the behaviour that is wrong in the other, so
no rule can get both right. Each has a script in tests/known-bugs.

| script | the wrong behaviour | the history that requires it | what was weighed |
| --- | --- | --- | --- |
| restore-from-before-first-operator-steers | A restored relay steers alone, through a hold that only a dead relay has. | The site never had an operator, and one relay did not survive a power cut. | `catch_up = "relays"` always waits. As the default, it would stand every such site. |
| relay-that-nobody-lists-is-missed | All relays that a backup knows are restored, and steer while a later one is down. No server lists that one. | No relay ever joined, and the site restarts. | A wait for strangers only moves the race. That is a proof only where no server and no robot lists it. Steering where just some do, or by one DNS name, is a choice: otherwise one stale or second address would stand a site. |
| restored-lone-relay-takes-revoked-keys | The relay steers a revoked robot beside a new server. | Nothing was revoked, and the pool was replaced. | No running node has the revocation. |
| the same | Until it hears a server, the relay obeys a revoked operator's hold or limit. | A rightful operator holds the fleet while the pool is off. | The relay lifts the order once a server shows that the key was withdrawn first. |
| cut-off-site-needs-a-watcher | A site that missed a hold drives on, if it shares no server and no watcher has a key. | No hold was given. | No running node reaches both sites. The command fails, and status shows a fault. |
| old-site-keys-hold-reaches-region | A narrow key of b9fe3438 holds the region. | The key was for all sites, before the second joined. | Keeping the hold at one site would let robots drive through a region's hold. A keyring may know better, but going by it [failed](bugs/old-site-keys-hold-reaches-region.md). |
| keyrings-outer-address-fails-orders | A lone relay waits for its own outer address. | The address is a first relay's, which is down, and this relay is being added. | Steering was tried, and went through that relay's holds. So did [going by who arrives there](bugs/keyrings-outer-address-fails-orders.md). |
| unannounced-site-misses-hold | A hold for all exits with 0, and misses a site that neither the key nor any relay that it reaches has heard of. | No site has joined. | The new site holds its robots until a watcher with a newer key, or a person, frees it. |

A model that did not write them checked the rows on the first operator, the revoked robot and the unannounced site.

The manual states these limits too, which have no script:

| the limit | the history that has the same bits |
| --- | --- |
| A robot or server that is restored whole takes its old key, and a stolen relay steers it. | The node was off while its key was replaced, or nothing was replaced. Either way it must start, and the thief holds all that a rightful relay then held. |
| After the master is restored, `retire` locks out a newer node that is off, and that no running relay has heard. | No such node was issued. |
| With no `.issued` note, `revoke` misses a site's own key that has since become a shared one. | Another site has since issued its own node of that name, which must go on working. |
| A restored master whose clock is behind revokes too few generations. | It is that time, and no later key exists. Revoking every generation would end the name for good. |
| A relay waits for its peers if a server shows it another cluster's orders. | They are this site's, under a secret that is gone. |
| A robot that moves to another cluster keeps its orders. | Its own site's relays were wiped, and given a new keyring. |
| A relay whose file of orders is damaged does not start. | The file had the only copy of a hold, or the only trace of another relay. A person moves the file away, which makes it a wipe. |

Checked by a model that did not write it, by reading. The other rows of both tables hold. The forgotten relay is proved only where no server and no robot lists it.
Where some do, the bits differ, and steering is a choice for availability.
