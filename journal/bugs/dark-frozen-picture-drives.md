# A frozen, nearly black raw picture drives under a drawn clock

Area: cameras. Status: fixed.

**Found by** a model testing the robot.

**How it shows.** With 3% of its pixels above black, a frozen picture drove at full speed. With 50%, the robot stood.

**Cause.** `RowPrint` compares a row by itself only if an eighth of its bytes have detail. Here only the clock's rows do, and those change.

**Fix.** A picture is also stuck if three rows in four repeat, each with any speck in it. A live sensor could do that only with its noise clipped to black and
hot pixels in most rows. It then sees nothing, so its robot may as well stand. Flat rows show nothing either way, and are left to the
[assumption about the camera](../../docs/promises.md).
