# A frozen, nearly black raw picture drives under a drawn clock

Area: cameras. Status: open.

**Found by** a model testing the robot, and shown by `tests/known-bugs/cameras/dark-frozen-picture-drives.py`.

**How it shows.** With 3% of its pixels above black, a frozen picture drove at full speed. With 50%, the robot stood.

**Cause.** `RowPrint` compares a row by itself only if an eighth of its bytes have detail. Here only the clock's rows do, and those change.

**Why it is open.** A live sensor in the dark can repeat such rows too, when its noise is clipped to black and only hot pixels remain. A lower threshold would
stop that robot, and needs pictures from real sensors to choose it. Until then, P1 rests on its [assumption about the camera](../../docs/promises.md).

**Workaround.** Draw no clock. A picture that repeats whole is dropped, however dark.
