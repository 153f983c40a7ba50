# A sandbox's config refused the manual's `[log]`

Area: lab. Status: fixed.

**Found by** a model following the manual.

**How it showed.** TOML refused the heading, though the file showed no such table.

**Cause.** The sandbox wrote dotted keys.

**Fix.** It writes headings.

**Test.** `test_under_nohup_it_outlasts_a_hang_up_and_its_configs_take_the_manuals_tables` in `tests/real/example/test_sandbox.py`.

**Cost.** None.
