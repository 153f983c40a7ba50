# After a slow spell, robots stood for 32 s at a relay whose servers were too late

Area: relay choice. Status: fixed.

**Found by** a model testing relays and failover. For 2 s the robots' path to their relay was 60 ms slower. They moved to a
standby that was far from the servers, and drove again 35 s later.

**Cause.** A robot shuns a relay that it left as slow. It made an exception if its new relay had no servers, but not if they
were all too late.

**Fix.** That is an exception too, and the race [counts the way to the servers](slightly-further-standby-is-never-taken.md). They
drive 0.5 s after the spell.

**Test.** `Paths.ARobotReturnsFromARelayWhoseServersAreLateOnceItsOwnPathIsQuickAgain`.

**Cost.** A robot that gets no plans may go back to a relay that is still slow.
