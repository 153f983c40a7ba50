# A failed `issue` counted as a new key

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** `issue --out` into a missing folder failed. `retire` then passed, and locked the robot out.

**Cause.** The keyring was written before the keys, so that no key could escape a revocation, and nothing undid that.

**Fix.** A revocation now covers unknown generations, so only new names are written first. The keyring learns of each
key once it is on the disk.

**Test.** `KeysCommand.AKeyThatWasNotWrittenDoesNotCount`.

**Cost.** `issue` writes the keyring twice.
