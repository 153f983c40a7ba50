# A returning site takes a revoked key whose name became another site's own

Area: keys. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** While Hull was away, a shared operator was revoked, and issued again as Leeds's own. Hull returned, and the revoked key lifted its hold.

**Cause.** [A returning site](returning-site-takes-revoked-key.md) reads only the others' entries of shared nodes.

**Fix.** None was tried. A site's own node can have the name of an unrelated shared one, whose keys must not be revoked with it.

**Test.** `tests/known-bugs/keys/own-key-hides-revocation.py`, which is expected to fail.
