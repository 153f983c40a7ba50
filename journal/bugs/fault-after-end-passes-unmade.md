# A report did not say what the run had left undone

Area: lab. Status: fixed.

**Found by** a model testing Leash as a new user.

**Showed.** A scenario whose only fault came after its end passed with no word. So did a simulation of a `model_url` at
which nothing listened.

**Cause.** Both were accepted, and never used.

**Fix.** The report lists each as not checked.

**Test.** `Reports.TellOfOrdersAndOfWhatTheRunLeftUndone`.
