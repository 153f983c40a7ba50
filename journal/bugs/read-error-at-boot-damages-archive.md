# Read errors after a power cut made a whole archive read as damaged

Area: logs. Status: fixed.

**Found by** a model checking a record of robots and their archive under faults.

**Showed.** A power cut took the mark back, and a few reads failed at the next boot. The archive got every byte, but
`verify` exited with 1 for good, and an export lacked that boot's last 3 to 17 moving commands.

**Cause.** The new boot took a failed read or sync for the segment's end, and so noted the older mark as how far the
last one got. Readers take a boot whose successor saw only part of it for one that was restored, and never close it.
With no mark, the same mistake closed a boot that a restore really had cut short.

**Fix.** The recap says that the end was unread. A reader then goes by what the archive got: a restored copy comes as a
second file of that segment. So does one that was copied in by hand, as a model reviewing the fix found, so a mark that
shows the whole end still closes the boot.

**Test.** `Lifetime.ReadsThatFail*`.

**Cost.** Two bytes in such a boot's recaps.
