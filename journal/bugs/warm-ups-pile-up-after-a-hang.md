# After one hang, a server flooded its model with warm-ups

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A model that ran one call at a time hung for 10 s. With `slots = 8` and `timeout_s = 1`, it stayed out for all of the next 90 s.

**Cause.** The fix of [lost warm-ups](lost-warm-up-keeps-model-out.md) had each slot send one more call in each `timeout_s`. That was more than the model could finish.

**Fix.** One `Scout` sends those calls for all slots. Its answer ends every warm-up that began before it.

**Test.** `Adapter.AHungModelGetsOneMoreCallInEachTimeoutHoweverManyItsSlots`.
