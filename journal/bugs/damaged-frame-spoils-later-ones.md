# A holed JPEG spoilt every frame that carried it as a past one

Area: cameras. Status: fixed.

**Found by** a model testing servers and models. With 15 frames and one hole a second, the robot never moved.

**Cause.** The robot counted blocks only if a frame ended badly, and the server refused the whole observation.

**Fix.** A robot with `past_frames` counts the blocks of each main frame. Putting a neighbour in its place at the server
would have falsified the history. A progressive JPEG still has no count on the robot.

**Test.** `Webcam.OnlyFramesThatWereTakenBecomeItsPast`.

**Cost.** On such a robot, about a third of a decoding for each frame.
