# One dropped call kept a robot from refilling its archive

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The archive lost its disk, and the call that resent the newest segment lost its last reply. After a
clean exit the archive lacked 2 of 4 segments, with no warning.

**Cause.** The robot noted a loss only after it had resent the segment that showed the loss. An exit asked for that one
segment alone.

**Fix.** A loss is noted as soon as the archive wants a file that it had. A start, a new segment and an exit each
compare all sizes. One question names up to 250 files, and is halved until the missing file is found. A question for
each file would take 34 s for a week of segments at 34 ms, and an exit has 10 s.

**Test.** `RunningRobot.RefillsAnArchiveWhicheverReplyIsLost`,
`RunningRobot.FindsAnySegmentThatTheArchiveLacksAtItsExit`.

**Cost.** About 45 bytes of radio for each kept segment, at each comparison. An archive up to 0.5.0 answers only for the
first file of a question.
