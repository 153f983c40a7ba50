# `leash robot --check` would not show a library robot's config

Area: library. Status: fixed.

**Found by** a model following the manual.

**How it showed.** It asked for a timeout that the base lacks.

**Cause.** Each file was read as the ROS bridge's.

**Fix.** The check shows such a file, and says which robots take it. It exits with 2, since a bridge could not start on that file, unless `--obeys-deadlines` says which robot is meant.

**Test.** `test_a_config_that_only_a_library_robot_takes_is_shown` in `tests/real/programs/test_checks.py`.

**Cost.** None.
