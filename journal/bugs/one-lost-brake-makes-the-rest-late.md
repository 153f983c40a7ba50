# One lost command of a brake made all the rest late

**Found by** a model testing the motor loop with a timeout base.

**How it showed.** Behind a link of 3 ms, one lost command or one pause of 20 ms was followed by four late commands and
then silence. Rest came after 302 ms.

**Cause.** A lost command may be leaving just as the next tick begins, so that tick waited 19.1 ms for its step. The
link then made it late, which counts as lost too.

**Fix.** After a lost command, a step that could not leave in time waits for the next tick. That is 0.9 ms more, and
puts the stop back on the beat. Sending it sooner by the time that the link takes was considered. It would break P4 if
the lost command were still on its way.

**Test.** `MotorLoopTest.OneLostCommandOfABrakeMakesNoOtherLateOnAnyLink`.

**Cost.** The tick after a lost command of a brake is logged as missed, also on a quick link. The stop is 20 ms longer
than with no loss, as it was.
