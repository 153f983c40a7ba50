# Hubs confirmed a revocation that no disk had

Area: keys. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** `leash keys revoke` exited with 0, the hubs restarted before their disks had the list, and the stolen robot drove on.

**Cause.** A hub sent its receipt at once, and wrote the note in the background.

**Fix.** The receipt waits until the note is on disk. The key is still refused at once.

**Test.** `test_a_revocation_is_confirmed_only_once_a_hub_has_saved_it`.
