# `keys retire` passed over a relay that no directory listed

Area: keys. Status: fixed.

**Found by** `test_a_silent_relay_may_know_of_a_node`, which paused a relay after its handshake and before its first greeting.

**How it showed.** The secret was retired on one relay's word, though that relay knew of another.

**Cause.** The command asked only the relays in the directories, and those lost from them in the last ten minutes.

**Fix.** It refuses while any relay lacks a member that no relay hears.

**Test.** `HeardKeys.AreNotKnownWithoutAMemberThatNoDirectoryLists`.
