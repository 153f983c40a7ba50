# After a failed reload, the new function answered under the old version

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** `loading("nav-2", new_infer)` raised, and `loading("nav-1")` followed. 192 ticks
of the new function were logged as `nav-1`.

**Cause.** A block with no function took that of the last block, even if that had failed.

**Fix.** It takes that of the last sound block, unless it tries the failed block's new version
again. Without that exception, the old function would answer under the new version.

**Test.** `test_the_function_of_a_failed_load_answers_under_no_other_version`.
