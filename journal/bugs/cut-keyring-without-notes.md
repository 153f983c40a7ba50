# A cut keyring of 0.1.0 readmitted a revoked node, on a relay with no notes

**Found by** a model reading the journal's open faults.

**How it showed.** A relay that can write nowhere, restarted on such a keyring cut before the node's entry, admitted
that node. It only warned.

**Cause.** Such a file is byte for byte an older, whole one, and unlisted nodes are admitted.

**Fix.** With that layout and nowhere for notes, only listed nodes are admitted, and the last line must be whole. The
keyring still opens. A reader with no memory still cannot know a whole backup for one.

**Test.** `OldKeyring.WithNowhereForNotesNeverAdmitsTheStolenKeyWhereverItIsCut`.

**Cost.** Such a relay needs a current keyring before it admits a newer node.
