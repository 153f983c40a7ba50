# Keys fail closed after a restore

Area: keys. Status: current.

## The problem

A machine that is restored whole cannot tell from its own disk what was withdrawn since. Release 0.4.0 let relays
[hear that from others](keyrings.md#a-relay-that-has-forgotten), but carried on until they had. Real processes showed three gaps:

- With the pieces of a server's list lost, a restored relay drove a revoked robot 3.0 m in the 7 s that were watched.
- A restored archive took a revoked robot's segments, and nothing would ever tell it.
- On a master that was restored from a disk image, `retire` locked out a newer robot.

| option | verdict |
| --- | --- |
| Keys that must be renewed | They only bound how long a restored key works, trust wall clocks on boards that may have none, and a forgotten renewal stops 400 robots. |
| Challenge the master at each start | It becomes a single point of failure, and the deploy guide puts it on a relay's own disk. |
| **Act only on the word of a machine that knows** | Chosen. What is left is the case that no such machine exists, which is now an assumption. |

## The relay

A server is *cleared* while the relay has taken the list that the server last offered. Until then its offers count as lending nothing.

| way to hold a server back | verdict |
| --- | --- |
| Drop its offers | A server gives up a silent link after 1.3 s, so a long list might never come. That is why 0.4.0 did nothing. |
| Answer that the relay is closed | A server leaves such a relay after 1.5 to 5 s: the same trap, later. |
| Treat it as not serving | It would leave its tier at each revocation. |
| **Answer each offer, claim no need, and count no slots** | The link lived through 8 s of lost pieces with no new handshake. Other relays get the slots. |

The first three were judged from the code, and not built.

Silence cannot mean "no list", since the offer may be lost. So a server with none offers an empty one. A server of 0.4.0 does not, but it
takes the relay's list and offers that back, which clears it one offer later. At one piece for each round trip, that took up to 6.9 s with
3,000 revocations and 5% loss, so a server that has offered nothing gets 32 at once. A list that the relay cannot check clears nothing. One
server's list holds back only that server, or a stolen server's key could stop a whole relay.

A changed list is offered at once, with its first piece, so most revocations never unclear a server. A reload makes a relay take each list
again, so each link remembers what it was cleared for.

Metres in 4 s, for one robot at 0.5 m/s with one relay and one server, as real processes on loopback:

| | 0.4.0 | now |
| --- | --- | --- |
| undisturbed, just after the start | 1.82 | 1.76 |
| the relay is killed and restarted | 1.57, 1.45, 1.40 | 1.50, 1.47, 1.50 |
| a reload revokes 10,000 keys | 2.00 | 2.00 |
| the relay is restored from before that | 1.68, 1.50, 1.53 | 1.71, 1.60, 1.60 |

No cost shows there. On a far link, a restored relay waits a round trip for each 32 kB of the list.

## The archive

It holds the keyring, so it dials as a relay, under a name of its own. It had to work with relays of 0.4.0, since archives are upgraded first.
Those offer their list only beside something else that they send.

| way to make a relay speak | verdict |
| --- | --- |
| Greet it as a relay | The archive would enter the directory, and robots would dial it. |
| Offer as a server | Status would show a cold server. |
| A new message | Relays would have to be upgraded first. |
| **Offer a list that nobody has** | Any relay asks for it, and sends its own offer with the request. |

Each round dials afresh, every 5 s, so there is no link to keep alive. A relay of 0.4.0 drops the link after 3 s, and sends a kilobyte
for each round trip. So an archive that is far from such relays may not finish a long list. It then refuses until it has the newest keyring.

A relay and an archive often share a machine, and so a restore. The relay would vouch for its old list before any server had found it.
At first it waited for a server or for 5 s, so that the archive would work while the pool is off. That failed open: a pool that came back after 6 s let
a revoked robot's segments in. Now it waits for a server. Logs then stay on the robots only if every relay has restarted since the pool went off, and no robot drives meanwhile.

A new server still satisfies a restored relay. Distrusting servers with no list for the first seconds would stop every fleet that has revoked
nothing at each cold start, and would close nothing: the server that knows may come later.

A wrong guess: that the archive could simply refuse in its first moments. A robot that called just after the start was refused, and waited for its
next round. In its first second the archive now holds the request.

## Retire

0.4.0 guessed from a file's time of birth whether the master was a backup. Hard links and disk images each beat that. The objection to asking relays was
that they cannot tell a newer node from a thief's. They need not: they name both, and a person decides. This also finds a node whose new key was
issued and never installed.

Each relay keeps the last key of each name, and `retire` goes by the latest at any relay. Going by "ever heard under the old secret" would
name every node. It asks by HTTP, as `leash status` does, with no default address, since a wrong relay's silence about a node would pass for consent.
A relay must show that it has the newest secret. Relays do not store the names: a restore would take those back too. So silence is no consent
either: each valid node of the keyring must have been heard under the newest secret.

## Notes

Four files each had a reader and a writer. `HighWaterMark` now reads the file again before each write, and only raises it. A node that cannot write
its notes does not start. A reload only warns, since refusing would leave a revoked key working. A robot on its first key has nothing to note, so it starts.
`KEYRING.issued` lost the two lines that served the guess, which 0.4.0 does not need.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Change keys while the fleet drives

A node moves its links to a new key one by one, beginning within 6 s. Once any relay takes the new key, every link
under the old key ends, within 30 s of the install. While no relay takes the new key, the node keeps its old links.

### Keys, generations and notes

Each key has a *generation*, which is 1 at first. Replacing or revoking a key raises that to the date, in seconds since 1970, so keep the
master's clock right. Once a relay has taken a node's key, that node refuses any key of a lower generation, also after a restart.

| `retire` refuses while | do this |
| --- | --- |
| a relay is silent | Start that relay. |
| a node in the keyring has no new key | Issue it one, or revoke it. |
| a node last came to a relay with an old key | Install its new key. For a pool, that is the replica that came last, and each one that is linked now. |
| such a node is "not in this keyring" | The node is newer than a restored master, or a thief made its name up. Give it a key if it is yours. Otherwise add `--force`. |
| no relay has heard a node, such as a spare robot, since that relay started | Switch the node on, revoke it, or add `--force`. |

| file | kept by | holds |
| --- | --- | --- |
| `KEYRING.revoked` | relays, the archive, `leash keys` | the revocations and the secrets' ids |
| `KEY.withdrawn` | servers | the latest list of withdrawn keys. A shared server has a `KEY.withdrawn.SITE` for each site |
| `KEY.taken` | robots and servers | the newest generation that a relay has taken |
| `KEY.spare`, `ESTATE.withdrawn` | customers' robots; [hubs](../docs/hubs.md) | the estate's newest secret that a hub has proved; the estate's withdrawn keys |
| `KEYRING.issued` | `leash keys` | each name's newest generation, and the region's sites |

A relay, server or archive that cannot write its notes does not start. Nor does a robot whose key has been replaced, and is not yet noted.
On a reload, a revocation takes effect even if its note cannot be written. The node warns, and tries again each second until the note is written.
If keys are on a read-only mount, give each node a folder that outlasts it:
