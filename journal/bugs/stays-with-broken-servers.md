# A robot stays with a relay that hears only broken servers

**Found by** a model testing the choice of relays. Each of two relays hears one server, and the standby's never gives a plan. After a blink
moves a robot there, it stands, beside a sound relay and an idle server.

**Cause.** That relay counts the server's slots as heard, so it seems as good as the other. It says that its servers are too late only once
it has timed one.

**Not fixed.** Untried: a robot could leave on any word that no server is of use. But if all servers were broken, robots would then change relays
every second, since a standby cannot know that.

**Test.** `tests/known-bugs/suites/stays-with-broken-servers.py`.
