# In float16, the warm-up's budget was infinite

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A model that turned its budget into a whole number failed every warm-up.

**Cause.** The budget of 120,000 ms was rounded to a type that ends at 65,504.

**Fix.** In that type, a budget is at most 65,504 ms.

**Test.** `Inputs.ABudgetInFloat16IsFinite`.
