# The check for retiring a robot read only the archive

Area: logs. Status: fixed.

**Found by** a model testing logs and the archive.

**Showed.** It passed while the robot's whole last boot was missing.

**Cause.** A folder cannot show a boot that it never heard of.

**Fix.** The manual's check compares the card's segments with the archive's, by checksum.

**Test.** `test_the_check_for_retiring_a_robot_fails_until_its_last_boot_is_archived` runs the manual's own commands.
