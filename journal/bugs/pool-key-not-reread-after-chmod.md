# A pool's key was not read again after `chmod`

Area: keys. Status: fixed.

**Found by** a model testing keys.

**How it showed.** The server refused a new key for its mode, and never read it once that was mended.

**Cause.** The server watched only the time of the last write.

**Fix.** It watches the time of the last change.

**Test.** `test_a_replica_reads_a_key_again_once_its_mode_is_mended`.
