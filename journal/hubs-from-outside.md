# Orders, customers and the archive, tested by someone who did not write them

Area: orders. Status: current.

The confirmer, the operator's handshake, customers' rates and status, and the archive's turns were new, and had only their authors' tests.
All runs below used real processes in a network namespace, on a loaded host. They judge what wheels did, and not how soon.

## Promises, and what was tried

| promise | trial | result |
| --- | --- | --- |
| A durable hold binds: at once after `--wait`, and else within 3 s. `list` keeps it | Random kills, pauses, one-way cuts, splits and restarts of all, before, during and after each hold. One disk is wiped or restored, and a held robot is wiped. Sites of 1, 2, 3 and 5 relays: 111 holds, 99 durable | kept |
| Likewise on hubs, and other customers drive on | 4 and 6 voters: 62 holds by two customers and the vendor, 61 durable | kept |
| A healed site drives again within 60 s | After each of those | kept |
| The new command and relays of 505061d9 work together, both ways and mixed | 38 holds, 37 durable | kept |
| No rate refuses or delays a hold | Four loops of `status --key` left a hold at 0.1 s. Then 56 limits and lifts in a row | **broken, fixed** |
| The same, for links | 34 waiting commands of one customer | **broken, fixed** |
| A customer learns nothing of another | `status`, `list`, `look`, `clear`, and patterns of names gave nothing. A mistyped `model` listed every version | **broken, fixed** |
| Status is well only when all is well | Dead servers, hubs, a zone and a robot | kept, but see below |
| An order from a zone's key is reported truly | Two zones | **broken, fixed** |
| The archive loses nothing. `verify` fails on a gap in the middle, and passes after a refill | Two runs, each with 7 boots of backlog at 8 kB/s, 2 wipes, 2 restores and 2 kills. A copy was verified every second | kept |

## The finds

- **A hold was refused** with "changes its orders too often". A hold now pays, and is never refused. The book's room bounds a flood of holds, and the lifts that
  would make room wait for the debt. A separate allowance for holds would still have refused a site whose software holds and lifts all day.
- **Versions.** A hub now tells a customer only of the versions that its request names. A name can still be guessed, and ordered: servers are shared.
- **A zone's order** gave three false warnings: other zones "lacked" it, customers' robots "did not obey", and other zones "kept orders from being confirmed".
  A hub now says which of its orders are its zone's.
- **32 links** of one customer shut out its next hold, with the words "no relay answered". Desks and commands [now have separate room](bugs/many-callers-shut-out-hold.md).
- **A dead robot is forgotten** when its hub restarts, and the customer's status is then well. A site has the same gap, but can run a watcher. Hubs [now remember](bugs/customers-status-forgets-dead-robot.md).
- After a wipe, the archive may hold only a robot's newest segments for a while. `verify` passes then, since missing oldest segments count as deleted on purpose.

Not tried: a crowded archive, deletion for age or room during a refill, and clips.

## The judges

`[[orders]]` can have a customer's key. The outside check has `hubs.toml` with 11 doctored records, and the search has `hubs`.
A build that filed one customer's orders in another's book failed the first, and 8 of 40 seeds of the second.
On the true build, 4 of 700 seeds failed, all by lasting slowness. Seed 47 was traced: six robots under a limit took turns on one slow server, while another zone had the quick one.
The two add about 35 core-seconds to CI.
