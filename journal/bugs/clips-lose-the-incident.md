# A clip could lack the very incident that it was kept for

Area: logs. Status: fixed.

**Found by** a model that connected two simulated robots from the documents alone, made them collide, and then read the code.

| how it showed | cause | fix |
| --- | --- | --- |
| On an imitated card that is slower than the camera, a real robot's clip had 84 of the 300 frames around its mark. It now has all. | With memory full, the oldest frame went, even for one that came after the clip's end. | Frames that no clip is owed go first. |
| A mark got no clip after a routine halt. | A halt may begin with half of the savings left, and a clip of large frames costs more than that. | Only a mark's debt refuses a mark. |
| An export of the incident's time had no frames, after the clock was set during a clip. | Readers pick files by the time in their names. | A file's age goes by the wall clock, so a step starts a new file. |
| `leash log clips` said nothing of a collision whose robots had exited. | It read only whole clips. | It names marks that have none, and a clip that has come in part. |
| `leash log at` left out the bumper's mark, 20 ms after the time that was asked. | Events were forgotten when the next plan started. | Marks are listed by their distance in time. The pose and odometry are given too. |
| Commands on `*` exited with 2. | A folder had a clip, but no segment yet. | That counts as a folder that awaits its records. |
| They still did if that was the archive's only folder. | A log had to have a segment. | Its clips are read, and a note says that no records have come. |
| The manual's command for a training table lost half of its rows, and doubled the rest. | A robot's folder and its archive both had each tick, which looked like a clock that was set back. | The example and `--replay` count each frame once. |
| `--replay` passed over a damaged clip in silence. | It dropped the reader's findings. | Its summary names the damage. |

The tests are in `tests/archive/clips_test.cpp` and `tests/real/incidents`.
