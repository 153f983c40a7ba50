# Keys for 2,000 customers, on hubs that are never told of them

Area: keys. Status: current.

## The problem

Many fleets have one to four robots at each of thousands of addresses. Leash had two ways to serve them.

| | cost |
| --- | --- |
| A site and keyring for each | Two relays a shop. At 400 sites, adding one took 12 s and changed 401 keyrings on 803 machines, and each shared key took 17 s to issue. Revoking an operator changed 400 keyrings. A twentieth of the estate drove 2.4 m a server-second |
| One keyring for all | 8.7 m, but any operator commands everyone, namesakes push each other off, and a robot's word picks its radio cell |

## What was built

A hub is a relay with a second keyring, the estate's. A zone stays what the code calls a site, with its own keyring, mesh and share of servers.

- **A site's secret** is an HMAC of the estate's secret and the site's name, and a key an HMAC of that and the claim. The claim says `estate`, and its name is
  `SITE/NAME`. So the site cannot be changed without changing the key, and a hub needs no list of sites.
- **The name carries the site,** so everything that went by a robot's name is parted with no change: links, the fleet's table, copies of answers, plans, logs and the servers' records.
  Radio cells went by the robot's word, and now go by site too. Relays told each other of cells by a 32-bit hash that a robot could aim at, so the site's hash goes beside it.
- **One function says which roles exist.** Under a site there are robots and operators, and under none hubs and operators. `admit` had taken any relay's claim.
- **Revocations** use the sealed lists that relays already pass on. One entry, `SITE/`, covers a site. `leash keys revoke` dials the hubs as an archive does, and waits for a receipt.
  Hubs of all zones form a second mesh under the estate's secret, on which the list travels and orders can.
- **Nobody installs a file to revoke,** so two things changed. A hub notes the list on disk. And it merges lists: a master that was restored gives a list with a higher
  rank that lacks an earlier revocation, and the higher one used to replace the other.
- **A hub that starts** takes no customer until it has another's list.

## Replacing a stolen secret

| option | why not |
| --- | --- |
| Renew keys over the link, which was the first plan | The thief can make every robot's key, so the thief fetches every new one |
| Give each robot a second key that no hub has, and send new keys sealed under it | Sound, but hubs must carry 8,000 envelopes, admit stolen keys to hand them out, and keep doing so for robots that are off. Robots must write secrets |
| Certificates | No secret on a hub could pose as a robot. But robots would need lists of revoked hubs, and a flight would no longer fit a packet, which the handshake's retries rely on |
| **Spare keys** | Chosen |

The estate's secrets are a series from a root that stays in the office. A key file has its key under the present secret and the next 32, in 3.5 kB. A hub's greeting names its
newest secret, and the robot answers under that spare. A finished handshake proves that the hub has the secret, so the robot drops its earlier keys and notes that.
Nothing is sent, so nothing can be missed. The cost is a limit of 32 replacements in a key's life, which `retire` checks.

## Options that were left

- **One keyring and mesh for all zones.** Keys would be simpler, but cells, rosters and lending would all have to learn of zones.
- **Servers carry the estate's list,** as they do a zone's. The list would have to nest in the zone's, since older servers carry only one, and ranks would have to survive two rotations. It would help only an estate
  with one hub.
- **A generation in the site's secret.** No customer holds that secret, so there is nothing to replace.
- **Site names that hide the customer.** The vendor can choose such names, and the manual says to.

## Measured

On a machine that was busy with other work, with 10,000 keys of 2,000 sites in the keyring:

| | time |
| --- | --- |
| `leash keys customer`, with four robots | 0.39 to 0.55 s. It reads and rewrites the 1.1 MB keyring, so that grows with the estate |
| `leash keys revoke`, until both hubs have answered | 0.6 s, with 6,000 entries already revoked |
| a hub that was down, from its start until it has saved those 6,000 | 0.3 s |

## In the lab

A customer's robot is told of two hubs in each zone, and no distances. A roster kept one directory, so a robot stayed in the zone of whichever of two hubs, drawn by hash, answered first.
Now it dials all at once, and ranks the zone of the first to answer above the others. Means of seeds 811 to 813, on a twentieth of the estate, simulated:

| | m a server-second | fresh | jolts a metre | stops in 100 m |
| --- | --- | --- | --- | --- |
| one keyring, and robots that are told their nearest zone | 8.68 | 0.914 | 0.40 | 5.7 |
| customers, with the old roster | 8.56 | 0.899 | 0.49 | 7.6 |
| **customers, with a home** | 8.66 | 0.916 | 0.41 | 5.9 |
| where large places have their own relays: one keyring | 8.15 | 0.827 | 0.81 | 10.5 |
| the same, with customers | 8.03 | 0.804 | 1.08 | 12.1 |

- The last row's loss was not traced. Each zone now plans for every customer that can reach it, which changes the shares of a short pool.
- With a zone cut off, on seed 811, the fleet kept 78% of its pace and waited up to 16 s, against 70% and 27 s. A robot still has no standby in another zone.
- The home is chosen once, so a lost handshake can leave a robot in a further zone until it restarts. [Both have since been mended](zones.md).
- The whole estate ran for 12 s with no broken promise, in 7 minutes of one core. All 45 of its hubs steered.
- As real processes, 75 robots drove 5.35 and 5.41 m a server-second, and 4.88 on a run with stalls, against 5.28 and 5.39 with one keyring. The twentieth needs eight cores.
  It kept every promise in three runs, and drove 7.99 m in the one that had them.
- **A wrong guess:** at first every robot went to one hub, and the roster was blamed. The simulator had dropped the mark of a link between hubs as it crossed a path, so all zones became one mesh.
