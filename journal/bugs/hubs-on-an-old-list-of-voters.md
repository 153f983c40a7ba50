# Hubs on an earlier list of voters steered through a hold

Area: orders. Status: fixed, but for a hub that is left running and cut off.

**Found by** a model testing hubs from outside.

**How it showed.** Two hubs were restored from before the list grew from two to six. They agreed with each other, and a robot drove 5.4 m under a hold. A hub that was not restarted after a change did the same, and
`leash keys estate` had said to restart hubs one at a time.

**Cause.** Hubs with different lists did not count each other, and nothing told a hub that its list was the old one.

**Fix.** The keyring counts the changes to its list. A hub withdraws all earlier lists as if they were a key, both in the estate's list of withdrawn keys and in its zone's. Those lists already pass between hubs before an echo counts,
lie on servers' disks, and must be taken before a server's slots are used. A hub whose own list is withdrawn refuses customers. The command says to stop every hub, and refuses to keep under half of the old list.

Stopping whenever two hubs differ was simpler, but restored hubs catch up from each other before any other reaches them. Putting the count in the master's own list would have let the next `revoke` stop the estate.

**What is left.** Restored hubs that meet no such news are [kept from steering in another way](../changing-voters.md). A running hub hears of nothing if no other hub, and no server that has met the new list, can reach it. Only a joint quorum would let a running hub be cut off safely during a change.

**Test.** tests/real/hubs/test_voters.py.
