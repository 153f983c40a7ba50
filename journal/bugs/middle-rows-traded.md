# After a reload under the same version, two middle rows could trade plans for a minute

Area: models. Status: fixed.

**Found by** a model testing servers and models.

**How it showed.** A flaw that left the known row right waited for the next trial.

**Cause.** The known row tests only its own place.

**Fix.** A batch is withheld if two robots each get a plan that is three times nearer another's last plan than their
own last. One of those frames then goes alone at once, which shows the flaw or clears them. Plans also trade by chance,
so this is done for one batch in 128 at most, after the first four. **The rest ended when replies [named their load](../model-identity.md), since no test of a reply
can mend it.** Without that name, this holds. If two new frames trade answers, the reply is one that a sound model might have given. Only putting each
frame twice, at places that vary, could show that, and then only by chance, for half of each batch. So a model whose
plans jump about, or are nearly alike, is still caught by a trial, within a minute.

Three more mends were weighed, and none is one. A known row at a random place catches a given swap in about two batches
of seven, so wrong plans still drive, and it no longer catches every shift. More frequent trials only shorten the time.
Each frame twice does catch any one swap. But at a cost of 0.26 a row, three robots then take 2.56 single calls, where
seven take 2.82 now. That is 1.17 times the work of no batches, which `max_batch = 1` already offers with no doubt at all.

The change of random draws also exposed an older hole. The known row was sometimes of the first row's task, so a model
that gave all rows the first's instruction passed one batch. Another task now comes before distance.

**Test.** `Batches.DriveNobodyOnAPlanThatTwoMiddleRowsTradedAfterAReload`,
`Batches.DriveNobodyWrongAfterAReloadUnderTheSameVersion`. For the rest,
`test_middle_rows_that_trade_places_after_a_reload_drive_nobody` and `Loads.AReloadUnderTheSameVersionIsProvedAnew`.

**Cost.** At most one batch and one single call in 128 batches. Simulated `batch` fell from 12.08 to 11.74 metres
for each server-second, over three seeds.
