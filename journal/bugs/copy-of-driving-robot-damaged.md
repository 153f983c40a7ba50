# `verify` called a sound copy of a driving robot's log damaged

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model attacking the fix for a boot's lost end.

**How it showed.** `scp -r` took `0.leashmark` after the open segment, and `verify` of the copy exited with 1.

**Cause.** The mark was held against a file that had been copied before it.

**Fix.** A copy that still ends in its reserved zeros, and is no newer than the mark, ends as an archive does: `verify`
passes, and a question about a later time gets "unknown". Excusing every copy would have hidden one that was cut or
zeroed afterwards. A second copy that keeps no times and takes the mark first looks like such a one, and still says what
it lacks, with exit status 1.

**Why that stays.** Take a copy that was made mark first, and so was whole, and whose last blocks were then zeroed.
Its bytes, and the order of its files' times, are those of the sound second copy. Nothing that a robot writes can
differ between them, since each is the segment of one moment beside the mark of a later one. Leaving out the check of
the times was tried: the second copy passed, and so did the zeroed one in the test below. Both do lack the ticks that
`verify` names, so it goes on naming them.

**Test.** `CopiedLog.OneThatTookTheMarkLastIsSoundAndKnowsNothingAfterItsEnd`.

**Cost.** If a killed robot's last blocks were zeroed before its folder was copied, only the original shows it as
damage.
