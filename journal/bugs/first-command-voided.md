# A short stall or a slow link voided a plan's first command

Area: bases. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known, and the audits excused it.

**How it showed.** At expiry 1,500, a pause of 3 ms or a steady link of 2.6 ms cost a tick and a full stop.

**Cause.** A plan could start 2 ms before its age limit, after which the base must discard its first command.

**Fix.** A schedule starts 14 ms before the limit or sooner, and the guard refuses it with under 12 ms left, or more
on a slow link. The running lease then goes on. Both audits lost their excuse.

**Test.** `LongExpiryBeatTest.NoStallOf12MsCarriesAFirstCommandPastItsAgeLimit`.

**Cost.** Nothing at the default limits. Under a longer expiry a plan has 486 ms and not 498, so a model of 483 ms no
longer drives. `long-expiry` loses 0.2%.

The case that first showed it, with that model of 483 ms, now shows nothing: every plan is refused, and the robot stands. The
case of the slow link passes as it was written.
