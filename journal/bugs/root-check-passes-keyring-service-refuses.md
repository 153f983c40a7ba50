# A relay's `--check` passed a keyring that its service refused

Area: keys. Status: fixed.

**Found by** a model following the manual.

**How it showed.** A keyring from before a revocation passed the check, and the service then did not restart.

**Cause.** The service's notes are in a folder that only systemd names.

**Fix.** For a keyring in `/etc/leash`, a relay's or archive's check also reads the packaged service's notes. So does a robot's or server's, for its key.

**Test.** `test_a_relays_check_reads_the_packaged_services_notes` and `test_a_check_knows_an_old_key_by_the_packaged_services_notes`, in `tests/real/programs/test_checks.py`.

**Cost.** None.
