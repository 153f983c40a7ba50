# Handing a frame over twice wiped the past frames

Area: cameras. Status: fixed.

**Found by** a model testing the libraries. The model saw frames 148, 148, 148 and 149. With 64 repeats the robot never
drove.

**Cause.** A frame got its number and entered the history before it was judged.

**Fix.** An image from the future, or no newer than its camera's last, is dropped first. An oversized one stays out of
the history.

**Test.** `Cameras.AnImageThatComesAgainMakesNoFrame` and `Webcam.OnlyFramesThatWereTakenBecomeItsPast`.

**Cost.** None.
