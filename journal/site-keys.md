# Keys for sites

Area: keys. Status: current.

## The problem

There was one keyring, and whoever held it could be any node. A region has relays in dozens of small, unguarded buildings, and servers that all of
them use. A stolen relay must not steer another site's robots, change its own share, or change the list of sites. Links use pre-shared keys, and
servers dial relays, so a server needs a different secret with each site, and each site's addresses.

## Options

None of the first three was built.

| option | why not |
| --- | --- |
| One master secret, from which each site's is derived | A stolen site then needs a generation of its own, or every robot of the region needs a new key. A running cluster's relays already hold the master, so it could not become a site. Notes, restores and `retire` would each need a second form. |
| A signed list of sites that relays pass on, and a Diffie-Hellman key for each pair | It adds certificates and two kinds of public key. And no server dials a new site, so the operator must still install the list somewhere else. |
| The same list, with a sealed ticket for each server and site | 768 kB for 600 servers and 40 sites, and the same need to install it. |
| **A region is a folder of ordinary keyrings. A shared key holds one ordinary key from each** | Chosen. |

A relay, a robot, a handshake and a list of withdrawn keys are then exactly as in one cluster. Robots of 0.4.0 join a site unchanged, which was seen
with real processes. That is why a robot's key names its site only in a comment: its secret is what binds it. The list of sites and their shares is in
the servers' key files, which no relay can touch.

The price is that adding a site, or changing a share, takes a new key on each shared server. A pool's key makes that one file for each pool, and
its servers read it with no signal. Two real robots each drove 9.96 m or more of a possible 10 in the 20 s after such a change, on a busy machine.

## What else had to be kept apart

- A server carries each site's list of withdrawn keys separately. With one, a stolen site could offer a list that outranks every true one.
- An answer's copy goes only to a relay of the asker's site. Otherwise a site could name another's relay as its standby.
- The archive has a folder for each site, since any keyring can make a key of any name.
- Dials take turns at an address. Otherwise a site could list another's relay in its directory, and keep the server's one handshake there busy.
- A watcher judges each site as a cluster by itself. So names may repeat between sites, and keyrings may differ.

## Pools

A replica's name is part of its handshake, but not of its key. A dead replica is kept only until its pool again has the slots that it had. An
earlier plan matched each newcomer with one death, but a relay and a watcher would have done that separately, and disagreed.

`leash_fleet_slots_wanted` first summed fractions. A site with one robot then asked for 0.08 of the whole slot that it takes, so each relay now rounds up.
A test of a renewed secret showed that a server ignored a site's changed address until it restarted.
