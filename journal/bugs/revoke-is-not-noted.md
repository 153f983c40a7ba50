# `leash keys` forgot its own last revocation

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** After `revoke` and a restore, the next command took the older keyring, and wrote one that relays
refused.

**Cause.** Notes were written only on reading, so the master's were a command behind.

**Fix.** Each command reads back what it wrote, which notes it.

**Test.** `KeysCommand.EachChangeIsNotedAtOnce`.

**Cost.** None.
