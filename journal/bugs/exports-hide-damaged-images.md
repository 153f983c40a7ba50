# Exports and replays left out damaged frames in silence

Area: logs. Status: fixed.

**Found by** a model testing the logs. `--frames` gave 10 of a ring's 22 frames, and exited with 0. A replay of a damaged log gave 6 of 15 (replay-hides-damaged-log). A clip whose last nine tenths were ruined passed (ruined-clip-passes).

**Cause.** Readers threw away the findings of the ring and of the log. Any unreadable end of a clip passed for a torn tail.

**Fix.** All findings reach the exit status. An unreadable block with both its zeros in place is damage, since a tear takes a block's end. Any other unreadable end of a clip is named, and is not known.

**Test.** `Folders.EveryReaderOfFramesNamesTheirDamage` and `test_a_replay_names_the_damage_that_cost_it_frames`.
