# The report misled about robots that share a process

Area: lab. Status: fixed.

**Found by** a model that ran `leash run --lone-robots`, and killed a `leash-crowd`.

**Showed.** With no lone robot at all, the report said "All five promises were kept", and nothing of simulated disks. Killing a crowd of 10 robots at 6 s
gave 2,838 breaches of P5 and 3 of P3, dated from the start of the run. The same kill now gives only the 10 crashes, under P4.

**Cause.** No record said which robots shared. And the simulated disk kept up to 15 kB of synced log in the crowd's memory.

**Fix.** A robot's start is recorded with `in_crowd`, and the report counts those robots under `unchecked`. A crowd hands each sync's bytes to the kernel.

**Test.** `Run.RobotsShareAProcessUnlessAFaultNeedsTheirOwn` and `Run.AKilledCrowdKeepsWhatItsRobotsHadSynced`.

**Cost.** In one pair of runs on busy cores, 125 robots drove as far, and used 9% more processor time.
