# Capacity misread three kinds of latency file

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A quoted `"200,627"` beside `"199,3"` was 200 s. `startTimeMs` was taken for the latency. `StDev`
turned summaries into calls.

**Cause.** Marks were compared only where commas do not divide cells, `rtt` matched inside a word, and that label was
unknown.

**Fix.** A quoted comma is refused by line if the column belies thousands. `rtt` must be a word, and a start or an end
is no latency. The usual names of a deviation are known.

**Test.** `Latencies.QuotedCommasThatMayBeDecimalAreNotTakenForThousands` and `Latencies.ReadAlikeHoweverTheyWereSaved`.

**Cost.** None.
