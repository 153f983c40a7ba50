# A pause cut exit() short

Area: status. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** A C++ program that was paused for 11 s as it braked for `exit()` ended on waking, with no clean end in
its log and no sign-off. After a pause of 4 s, its listener missed 3 to 5 of 10 task ends.

**Cause.** The exit's limits on the brake and on a callback counted time, so a pause used them up.
[The fix for the disk's limit](long-freeze-in-exit-loses-log-end.md) had missed them.

**Fix.** They count waits of 100 ms, as do those on the console and on Python's notices. Python's wait for a `send` counts too.

**Test.** `ShutdownDeathTest.NoPauseUsesUpTheTimeThatAnExitWaits`.

**Cost.** None.

After 11 s, 4 of 49 exits still did not sign off, one of them a return from `main()`. Their logs ended cleanly, and status called the
robot unheard. The relay closes a link that has been silent so long, and an exit did not wait to attach anew. Those that were seen to
sign off had done that in time, and those that failed had not. Now [a farewell waits for its echo](farewell-unheard.md).
