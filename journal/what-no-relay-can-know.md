# What no relay can know

Area: orders. Status: current.

Each limit below has two histories that leave every running node with the same bits. One history requires the behaviour that is wrong in the other, so
no rule can get both right. Each has a script in tests/known-bugs. The last table names the rows that a check refuted.

| script | the wrong behaviour | the history that requires it | what was weighed |
| --- | --- | --- | --- |
| restore-from-before-first-operator-steers | A restored relay steers alone, through a hold that only a dead relay has. | The site never had an operator, and one relay did not survive a power cut. | `catch_up = "relays"` always waits. As the default, it would stand every such site. |
| relay-that-nobody-lists-is-missed | All relays that a backup knows are restored, and steer while a later one is down. No server lists that one. | No relay ever joined, and the site restarts. | A wait for strangers only moves the race. A server of b9fe3438 sends the same bytes whatever it lists. |
| the same | One server leaves the later relay out, and another lists it. | The site has restarted, and the operator then lists a new relay at one server before starting it. | Doubting every list would stand a driving site for that step. |
| the same | Only robots list it. | The extra address is a known relay's on the robot's other network, and is rightly silent. | Such robots would stand their site at each restart. |
| the same | A relay that was alone at its backup steers, while a server's one DNS name has a second, silent address. | The lone relay has an address on each of two networks. | A site of several does wait. A lone relay's restore from before its second is ruled out in the manual. |
| restored-lone-relay-takes-revoked-keys | The relay steers a revoked robot beside a new server. | Nothing was revoked, and the pool was replaced. | No running node has the revocation. |
| the same | Until it hears a server, the relay obeys a revoked operator's hold or limit. | A rightful operator holds the fleet while the pool is off. | The relay lifts the order once a server shows that the key was withdrawn first. |
| cut-off-site-needs-a-watcher | A site that missed a hold drives on, if it shares no server and no watcher has a key. | No hold was given. | No running node reaches both sites. The command fails, and status shows a fault. |
| old-site-keys-hold-reaches-region | A narrow key of b9fe3438 holds the region. | The key was for all sites, before the second joined, and the master was restored. | Keeping the hold at one site would let robots drive through a region's hold. b9fe3438 leaves [the same bytes in every file](bugs/old-site-keys-hold-reaches-region.md). |
| keyrings-outer-address-fails-orders | A lone relay waits for its own outer address. | The address is a first relay's, which is down, and this relay is being added. | Steering was tried, and went through that relay's holds. So did [going by who arrives there](bugs/keyrings-outer-address-fails-orders.md). |
| watcher-carries-replaced-keys-hold | The watcher takes a hold to a site that has withdrawn its giver's key, once that operator has a new key. | The hold came first, and the key was then renewed with `--keep-newest`. The first site has yet to install that keyring. | Only the giver's clock dates an order, and a thief sets that. Refusing the copy [let robots drive](bugs/watcher-carries-replaced-keys-hold.md). |
| restored-master-issues-refused-key | A node refuses the key that a restored master has just issued. | Someone has installed the node's replaced first key, which has the same bytes. | The master cannot tell that name from a new one. Dating every first key [failed](bugs/restored-master-issues-refused-key.md). |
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

A model that did not write them checked the other rows of both tables by reading, and ran the recipe for b9fe3438's narrow key. Five rows are no proofs,
so their bugs stay open:

| row | why |
| --- | --- |
| One server leaves the later relay out. | The bits are the same, but nothing requires steering. The manual starts a new relay before other nodes list it, and a wait costs only time. It is a choice for availability. |
| Only robots list it, and the lone relay's DNS name. | A relay can find its own second address among its interfaces. [That was tried](bugs/restore-from-before-third-relay-steers.md), and stood a relay whose name also has a router's address. Steering is a choice for availability. |
| watcher-carries-replaced-keys-hold | It holds for a key that `--keep-newest` withdrew. But the script revokes every key first. The master sees that difference, and only the keyring's format drops it. [To keep it](bugs/watcher-carries-replaced-keys-hold.md) would drop a rightful hold whose giver then lost the key, so this too is a choice, for safety. |
| restored-master-issues-refused-key | The bytes are the same only because a first key has no date. That is an attempt which failed. |
