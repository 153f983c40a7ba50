# `--check` passed a model of 1.5 s, and timed a cache

Area: models. Status: fixed.

**Found by** models that tried `--check` on stand-ins.

**How it showed.** A model that no robot could use passed. One of 110 to 180 ms with a response cache got a curve of 1 to 2 ms.

**Cause.** The printed time was the warm-up's, and nothing judged it. The curve sent the same frames five times.

**Fix.** Each timed call has frames from a new random draw, since a cache outlives one check. A median of 475 ms or more is refused.

**Test.** `test_check_refuses_a_model_that_is_too_slow_to_use`, `test_check_times_a_model_and_not_its_cache`.
