# One lost command of a brake made all the rest late

Area: bases. Status: fixed.

**Found by** a model testing the motor loop with a timeout base.

**How it showed.** Behind a link of 3 ms, one lost command or one pause of 20 ms was followed by four late commands and
then silence. Rest came after 302 ms.

**Cause.** A lost command may be leaving just as the next tick begins, so that tick waited 19.1 ms for its step. The
link then made it late, which counts as lost too.

**Fix.** The step after a lost command is sent sooner by the least time that the link takes, so that it leaves 19.1 ms
into its tick on any link. That time never counts from before the lost command's write returned, since after a pause it may still be
on its way. A step that then could not leave in time waits for the next tick. The first fix made every such step wait
(lost-brakes-draw-stop-out.md).

**Test.** `MotorLoopTest.OneLostCommandOfABrakeMakesNoOtherLateOnAnyLink` and
`OneHeldUpWriteOfABrakeMakesNoOtherLateOrTooSoon`.

**Cost.** The stop is 19 ms longer than with no loss, as it was. The rest of it has 0.9 ms for the link's jitter, and a command
that takes more counts as lost.
