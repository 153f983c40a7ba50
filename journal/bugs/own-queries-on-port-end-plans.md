# A program that asked for odometry on the base's port made its robot crawl

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** With one byte written 30 times a second, the robot drove 1 to 2 m of 10.

**Cause.** A command was dropped if anything at all was queued.

**Fix.** It is dropped only if Leash's own last command has not been seen to leave.

**Test.** `Descriptor.TheProgramsOwnQueryCostsNoCommand`.
