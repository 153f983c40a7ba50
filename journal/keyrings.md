# A keyring cut short

Area: keys. Status: current.

## The problem

A keyring listed its secrets first and its nodes after. A node with no entry is admitted, so that a new
robot needs no change on the relays. A copy that ended before a robot's entry, or before its `revoked`
line, was therefore a good keyring that admitted that robot.

## Options

| option | verdict |
| --- | --- |
| A checksum or count at the end | A file without one must still open, as all old keyrings do. So the cut just removes the check. |
| A count at the start | Relays of 0.1.0 refuse an unknown key, so no key could be revoked during an upgrade. In a comment, it would make comments matter. |
| Admit only listed nodes | Each new robot would need a reload of every relay. A cut inside `revoked = 12` would still pass. |
| **The secrets last** | No prefix of the file is a keyring. The nodes become an inline array, which 0.1.0 reads unchanged, and so is protected too. |

That covers only files that this release wrote. An old file cut between two entries is byte for byte an
older, whole keyring, so only memory can tell.

| memory | verdict |
| --- | --- |
| Rewrite the keyring on loading it | A service cannot write `/etc`, and the next copy from the master would undo it. |
| Merge remembered revocations into whatever is read | The relay would start, but `leash keys` would then write the damaged file back as a whole one. |
| **Note revocations in a file, and refuse a keyring that lacks one** | It also catches a restored backup. |

A relay that can write nowhere has no such memory across a restart. Up to 0.4.0 it warned, and with an old-layout keyring it
admitted only listed nodes. Now it [does not start](keys-fail-closed.md).

## A relay that has forgotten

Notes do not help a relay that is restored along with them. Only other nodes can.

| option | verdict |
| --- | --- |
| Stop when a peer's keyring is newer | Every install would stop the relays that it has yet to reach. |
| Nodes report the newest digest that they have seen | A stolen key could stop any relay by making one up. |
| Send the whole keyring | A stolen relay would be handed the new secret. |
| **Send only what is withdrawn, sealed with the secrets** | Nothing stops. Lists add up in any order, and a node can carry one but not change it. |

A seal counts only against keys of its own secret and older ones. So a stolen relay can have nodes refused until they get
their new keys, as it could already by taking their places, and no longer. A list that lacks an older secret retires it.
Each seal covers the ids of all, so that a carrier cannot retire a secret by leaving its seal out.

Servers carry the list, since a site may restore all of its relays together, and a relay without servers moves no robot.
Robots do not: 10,000 replaced keys make a list of about 200 kB. A server keeps one list, the one of highest rank. The
rank is not sealed, so a stolen relay can block that until the server has a key of a new secret.

Releases before 0.4.0 would count the datagrams as malformed, and the handshake refuses them.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Limits on what a peer can cost

| what | limit |
| --- | --- |
| partly received messages on a link | the newest 3 |
| names that a relay remembers for `retire` | 100,000 |
| a node's links to a relay | 1 in use, and the newest 4 others for 5 s |
| handshakes, from all hosts | 500 a second, 8,000 at once, not counting a node's first few that prove its key. The last quarter of both is kept for hosts that ask little and prove keys |
| a relay's unfinished handshakes | the newest 1,024, for 3 s |
| frames and hellos waiting for a busy node | 100 ms, or 32 MiB |
| bytes waiting to be sent | 512 KiB |

The tests are in `tests/io`, `tests/keys`, `tests/real/keys` and `tests/fuzz`. For a longer search, run
`tools/checks/fuzz -seed=7 -runs=-1 -max_total_time=600`.
