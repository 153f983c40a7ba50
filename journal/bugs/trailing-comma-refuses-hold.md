# A list of robots that ended in a comma refused the hold

Area: orders. Status: fixed.

**Found by** a model testing upgrades and restores.

**How it showed.** `--robots 'a,b,'` exited with 2, and the robots drove on. b9fe3438 had held them.

**Cause.** The new splitter, which spares commas in brackets, kept empty items.

**Fix.** They are dropped, unless nothing else is left, so that no list widens to all robots.

**Test.** `test_a_list_of_robots_may_end_in_a_comma_but_not_be_one`.
