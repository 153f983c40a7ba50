# A lost second radio was a fault

Area: status. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** A robot drove at full speed on one radio of two, and status exited with 5.

**Cause.** Every trouble kept a robot from work, unless it was listed as harmless.

**Fix.** Only the kinds that stop a robot count.

**Test.** `OneVerdict.ALostSecondRadioKeepsNobodyFromWork`.
