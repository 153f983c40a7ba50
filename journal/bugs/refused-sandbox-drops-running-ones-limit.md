# A refused sandbox took away the running one's speed limit

Area: lab. Status: fixed.

**Found by** a model testing as a new user.

**How it showed.** A second `leash sandbox` in the same folder was refused for its port. The next robot drove at 0.6 m/s, where the first sandbox had set 0.5.

**Cause.** The command wrote its configs before it tried the port, and nothing locked the folder.

**Fix.** A sandbox locks its folder before it writes, and for as long as it runs.

**Test.** `test_a_second_run_leaves_the_running_ones_configs` in tests/real/example.
