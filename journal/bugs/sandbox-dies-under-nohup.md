# A sandbox under `nohup` ended at logout

Area: lab. Status: fixed.

**Found by** a model following the manual.

**How it showed.** It ended its relay and server, in silence.

**Cause.** `sigwait` takes a blocked signal even if that is ignored.

**Fix.** An ignored SIGHUP is not awaited.

**Test.** `test_under_nohup_it_outlasts_a_hang_up_and_its_configs_take_the_manuals_tables` in `tests/real/example/test_sandbox.py`.

**Cost.** None.
