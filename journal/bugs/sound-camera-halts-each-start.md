# A sound camera was called silent at each start

Area: cameras. Status: fixed.

**Found by** a model testing a new fix.

**How it showed.** For 0.9 s of each start, the robot said that its camera gave no fresh frames.

**Cause.** The first 32 pictures were hidden from the pilot, whose second of silence ran meanwhile.

**Fix.** Each of those pictures now counts as a sign of life.

**Test.** `test_a_sound_cameras_first_pictures_are_no_silence` in `tests/real/cameras/test_cameras.py`.

**Cost.** None.
