# A switch back to IPv6 took 4 s

Area: networks. Status: fixed.

**Found by** a model stressing the network.

**How it showed.** A robot that changed between two kinds of address twice in 20 s had no plan for 4.2 s.

**Cause.** An address that was replaced rested for 20 s, even if it had only been silent.

**Fix.** Only one that did not welcome the node rests.

**Test.** `RosterWorld.ARobotSwitchesBetweenTwoAddressesAsOftenAsItMust`.
