# After a restart, an older latched instruction ends a later park

**Found by** a model testing the latest fixes.

**Showed.** A console's radio is out, and it latches "go to aisle 9". Two seconds later a person parks the robot (`ros2
topic pub --once`, empty). The bridge is restarted cleanly. The radio returns. All clocks are right. It drove 5.2 m in
14 s on "go to aisle 9", with no warning: 3 of 3 runs (Cyclone 2, Fast DDS 1).

**Cause.** `may_be_later` in `ChoiceTopic::on_word` skips an `inherited` publisher, so the saved park does not count. "A
publisher that was not saved is newer than those that were" is false for a word that was given while its node was cut
off. The park's saved stamp is later, and is not used.

**Fix.** None yet.

**Test.** `tests/known-bugs/ros/older-instruction-ends-park-after-restart.py`, which is expected to fail.
