# `revoke` reported success on a restored keyring, and the robot drove on

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The master was restored from a backup that knew generation 1. `revoke` revoked that, and the robot
drove 4.9 m in 5 s on generation 2.

**Cause.** Generations were counted from the file alone, and nothing shows that a file lacks an issue.

**Fix.** A full revocation, and a key that replaces a working one, jump to the date in seconds. A first key is still 1
and a key after a full revocation the next number, so that a gap still tells `list` that older keys work. On a
restored keyring those two can remake a key that exists; `revoke --keep-newest` then says that it revoked nothing, and
what to do.

**Test.** `KeysCommand.ARestoredKeyringRevokesKeysThatItNeverKnew`, `Generations.*`.

**Cost.** Generations have ten digits.
