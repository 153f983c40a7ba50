# A second administrator was not told why `revoke` failed

Area: keys. Status: fixed.

**Found by** a model following the manual.

**How it showed.** A user who may write the keyring got only "Operation not permitted".

**Cause.** The new file must keep its owner, and only root can give a file away.

**Fix.** The message names who can replace the file. Changing the owner instead could shut out the relay that reads it, which
would then keep the revoked key.

**Test.** `test_another_user_is_told_who_can_change_a_keyring`.
