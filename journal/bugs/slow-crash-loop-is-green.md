# A robot that crashed every few minutes was green

Area: status. Status: fixed.

**Found by** a model reading a fix.

**How it showed.** A program that crashed at each task, with minutes between tasks, never raised a finding.

**Cause.** Only three restarts in 30 s counted.

**Fix.** Three boots in an hour that end with no orderly sign-off count too, until a boot drives a metre or outlasts the two before it.
At first status looked for sign-offs in its samples, and another model showed that a prompt restart hid them. Now the relay tells when the last one was.

**Test.** `OneVerdict.ARobotThatCrashesEveryFewMinutesIsInTroubleUntilABootOutlastsThose`.
