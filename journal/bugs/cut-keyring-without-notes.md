# A cut keyring of 0.1.0 readmitted a revoked node, on a relay with no notes

Area: keys. Status: fixed.

**Found by** a model reading the journal's open faults.

**How it showed.** A relay that can write nowhere, restarted on such a keyring cut before the node's entry, admitted
that node. It only warned.

**Cause.** Such a file is byte for byte an older, whole one, and unlisted nodes are admitted.

**Fix.** At first such a relay admitted only listed nodes. Now a relay with nowhere for notes [does not start](../keys-fail-closed.md).

**Test.** `OldKeyring.WithNowhereForNotesStartsNoNodeWhereverItIsCut`.

**Cost.** Such a relay needs `STATE_DIRECTORY`.
