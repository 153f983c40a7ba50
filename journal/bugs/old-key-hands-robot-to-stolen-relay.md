# A restored key file handed a robot to the stolen relay

Area: keys. Status: fixed.

**Found by** a model reviewing these fixes.

**How it showed.** After `retire`, a robot reloaded its old key from a backup. The stolen relay took it, the rightful
link was ended, and 690 of 1,189 commands were the thief's.

**Cause.** The deadline for old-key links took whichever key was loaded last for the newer.

**Fix.** A node refuses to reload a key below the generation that a relay has taken from it. It may still go back from
a key that none took. It notes that generation in `KEY.taken`, so a restart on the old file is refused too. A node whose
whole disk is restored has nothing left to tell it by.

**Test.** `KeysInUse.TheSecretAndEveryKeyAreReplacedUnderADrivingRobot`, and `ANodeDoesNotRestartOnAKeyThatItHasReplaced`.

**Cost.** Moving a node to a new keyring can need a restart, and that note deleted.

**What is left.** A node whose whole disk is restored has no memory of the newer key, and could learn of it only from a relay
that it trusts by the old one. So no fix exists: it is, bit for bit, a node that was switched off before its key was
replaced, and that must start. Rightful relays refuse the old key once it is revoked.
`tests/known-bugs/watch/restored-node-takes-old-key.py` (before commit 715776d6) shows it.
