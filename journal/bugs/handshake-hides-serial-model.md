# A serial openpi model with two slots drove a quarter as far

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. It was never released.

**How it showed.** The model named its version only in its metadata, and had `slots = 2`. Eight robots drove 21 to 24 m
in a minute, against 85 with one slot.

**Cause.** Each answer [waits for a handshake](metadata-version-stale.md), which such a model gives only after the other
slot's call. So both took twice as long, like those of a slower model that runs two at once.

**Fix.** The number of slots is judged by when the model replied. Relays are still told the whole time. Eight robots
now drive 85 to 88 m, against 88 to 90. A reviewer's calls of uneven length still kept two slots, since an answer that
only waited counted in the next call's crowd. Without it, twelve such fleets drove 57 to 61 m, against 61.

**Test.** `Server.AnswersThatWaitForEachOtherShowNoSecondSlot`, `Server.AnAnswerThatWaitsIsInNoLaterCallsCrowd`,
`Openpi.NoSlowHandshakeHidesAReloadDuringACall`, and for `leash run` `RecordedModel.TellsItsServerWhenAHeldAnswerWasGiven`.

**Cost.** None. Simulated models hold no answer back, so their figures are the same.
