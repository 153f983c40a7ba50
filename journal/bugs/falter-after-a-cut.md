# A real fleet faltered three seconds after a failover

Area: relay choice. Status: fixed.

**Found by** a model measuring [fewer heartbeats](../heartbeats.md). In two cuts of nine, 64 real robots on one busy machine failed over as
usual, and nearly all stopped three seconds later. Those runs refused 73 to 106 plans as `missed_tick`, against under 20.

**Cause.** The machine's disk stalled, and a plan may not drive until it is durable. The failover had no part in it. One run's records
show this for seconds 26.9 to 27.5:

| witness | shows |
| --- | --- |
| the bare timer | never over 1.1 ms late, so the processors did not stall |
| servers and the relay | 17 to 32 answers in each 50 ms, as before, each passed on within 1 ms |
| the 64 robots | all ticked on time. They started two plans in 200 ms, and later 57 in 50 ms, up to 193 ms after those had left the relay. |

Separate robots have only the disk in common. So nine more cuts were run beside a process that did nothing but sync a file. The fleet
faltered once, 0.8 s *before* the first cut, just as two of those syncs took 110 and 124 ms. That run refused 42 plans as `missed_tick`.
Nine cuts with the logs in memory (`--disks /dev/shm/...`) refused 2, and no robot was without a lease for over 480 ms.

**Fix.** None in Leash: a robot whose disk stalls must stop. Time failovers with `--disks` on a tmpfs if the machine has other work.

**Wrong guess.** A quiet bare timer was read as a quiet host. That timer does not touch the disk.
