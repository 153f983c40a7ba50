# A sampling model's swapped rows drove

Area: batches. Status: fixed.

**Found by** a model testing servers and models. With noise of 0.1 on each value, a model that reversed its plans drove
a quarter of all ticks wrongly, and `--check` said that the echo showed their order.

**Cause.** Answers within four times the distance between two repeats counted as one example, and a size passed with no
order shown.

**Fix.** A size passes only once every two places have been told apart. Otherwise calls stay single, and the server says
why. The noise's bound comes from the median and spread of eight repeats or more, which is far tighter for long plans.
`--check` claims nothing of the echo.

**Test.** `Batches.OfASamplingModelAreProvedOrNotUsed` and `AreNotUsedWhileNoiseHidesTheirOrder`.

**Cost.** A model whose plans are all alike, or very noisy, gets no batches.
