# A reused board's poses, frames and clips were credited to its new robot

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** A board got another robot's key. Exports gave 37 points and 6 frames of the old robot as the new
one's, and the archive filed the old robot's clip under the new name.

**Cause.** Readers took one name for a folder, from its newest segment. A clip named no robot, and the robot sent every
clip in its folder.

**Fix.** Each frame and incident names its robot. Points, and the frames of earlier releases, take the name from the
segments of their own boot, or have none. A robot sends only the clips that are known to be its own, and names the
others.

**Test.** `test_a_board_with_a_new_key_credits_nothing_to_the_wrong_robot`.
