# Status was green while a member was missing

Area: status. Status: fixed.

**Found by** a model testing orders.

**How it showed.** A relay with a new name took the address of an old one. Status said `well`. One reboot later, both relays
waited for the old name.

**Cause.** Status went by listed addresses, and the quorum by members.

**Fix.** A relay always says which members it lacks, and whether it is ready for orders. Status warns of both.

**Test.** `OneVerdict.AMemberThatNobodyHearsIsNamedWhileTheOthersStillSteer`, the test after it, and
`tests/real/status/test_facts.py`.
