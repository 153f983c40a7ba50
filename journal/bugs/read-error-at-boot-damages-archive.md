# Read errors after a power cut make a whole archive read as damaged (open)

**Found by** a model checking a record of robots and their archive under faults.

**Showed.** A power cut took the mark back, and a few reads failed at the next boot. The archive got every byte, but
`verify` exited with 1 for good, and an export lacked that boot's last 3 to 17 moving commands.

**Cause.** `read_extent` takes a failed read for an empty segment, so the new boot notes the older mark as how far the
last one got. Readers take a boot whose successor saw only part of it for one that was restored, and never close it.

**Fix.** None was tried. A boot that could not read its predecessor's end should say so, and a reader should then go by
the archive's manifest.

**Test.** `tests/known-bugs/suites/read-error-at-boot-damages-archive.py`, which is expected to fail.
