# An uncalled server kept a false version for ever

Area: models. Status: fixed.

**Found by** a model testing servers and models. After a rollback, robots pinned to the old version never drove again.

**Cause.** Only a call showed the version, and relays sent none to a version that nobody wanted.

**Fix.** A model that has not answered for 10 s gets the warm-up's frame again, in a slot of the server's. For a minute
after a change of version, it gets it after 1 s.

**Test.** `Adapter.AVersionThatIsRolledBackIsNoticedWithNoRobotsCall`.

**Cost.** One call in 10 s on an idle server, which a robot's call may have to wait for.
