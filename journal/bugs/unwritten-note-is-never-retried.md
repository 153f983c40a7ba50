# A note of a revocation that could not be written was never written

Area: keys. Status: fixed.

**Found by** a model that read the manual's caveats, and shown on real processes. A relay was reloaded while its state folder was gone. Once the
folder was back, the relay could start on a keyring from before the revocation.

**Cause.** Relays, servers and the archive tried once, and warned.

**Fix.** Each tries again every second, on a thread of its own. The revocation still takes effect at once. A node whose disk takes no write before it
dies has nowhere to keep the fact, and is then like one that was restored whole.

**Test.** `test_a_note_that_could_not_be_written_is_written_once_it_can_be`.
