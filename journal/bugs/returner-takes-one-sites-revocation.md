# A returning site takes a revocation that was meant for the other site alone

Area: keys. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** In a region of two, a key was revoked at Leeds alone. Hull left and returned, and then refused it too.

**Cause.** [A returning site](returning-site-takes-revoked-key.md) takes what all others have revoked, and there was only one other.

**Fix.** None was tried. `leash keys` names the key, and a new one mends it.

**Test.** `tests/known-bugs/keys/returner-takes-one-sites-revocation.py`, which is expected to fail.
