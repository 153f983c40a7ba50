# A log in memory passed for durable

Area: logs. Status: fixed.

**Found by** a model that tried reports from Raspberry Pi users on real processes.

**Cause.** A sync succeeds on tmpfs, and on an overlay above it.

**Fix.** Such a folder is refused. See [pretend-hardware.md](../pretend-hardware.md).

**Test.** `tests/real/disks`.

**Cost.** None.
