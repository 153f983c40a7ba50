# At an exit, listeners heard a `done` that the log never had

Area: library. Status: fixed.

**Found by** a model listing the caveats in the documents.

**How it showed.** So it was if the disk was out.

**Cause.** The wait for the log ended with the robot, as if the sync had succeeded.

**Fix.** `Tasks` knows which ends await the log. If the log ends without them, they count as dropped, with a reason that tells of
the model's word.

**Test.** `test_a_robot_whose_log_hangs_exits_and_tells_of_no_done`, in `tests/real/restraints`.
