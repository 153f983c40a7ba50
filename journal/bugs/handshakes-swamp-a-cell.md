# Handshakes keep a swamped cell full

Area: radio. Status: fixed.

**Found by** a model testing the booking of air. Sixty simulated robots that started together, in a cell that carries a fifth of their
frames, drove 0 to 2 m in 20 s with four relays, and 110 to 133 m with one.

**Cause.** Only 22 robots ever got a link. Handshakes were not marked, so they waited behind the first frames for longer than an attempt
lasts. Each of the other robots then dialled every relay again and again, and the cell never emptied. Trials and the race of frames were
suspected at first, but the robots sent only about 10 frames and 30 stand-ins a second.

**Fix.** Every second attempt of a dial is marked EF, and the relay replies in kind. The first is unmarked, since some networks drop EF.
One bit of the hello's nonce tells the relay which. Marking every attempt drove no further: 76 m on two seeds, against 69 to 94 on four.

**Test.** `Airtime.RobotsThatStartTogetherInASwampedCellDriveWithFourRelaysToo`, `Networks.ADialSucceedsWhereOnlyMarkedOrOnlyUnmarkedPacketsPass`.

**What is left.** Each relay books the whole cell until it has heard from the others, so the cell jams once. A third of the robots then seemed too late
for 20 s, since trials are few. Relays now forget a lateness that came with a jam. Four relays drive 173 m and one 210, as means of six seeds.
Booking a quarter of the cell for the first second gained nothing.

With real processes, the same fleet's status said that a call "took 1 ms". An untimed server took its pace from a call that was given up
at once. Such a call now sets no pace: `RecordTest.AFirstCallThatHadNoTimeSetsNoPace`. The status also called sound servers too slow:
that is [mended too](swamped-cell-blames-servers.md).
