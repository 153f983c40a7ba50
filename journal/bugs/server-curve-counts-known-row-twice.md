# A server's own batch curve made capacity read up to 30% low

Area: batches. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** `server_call_seconds{frames="2"}` was the time of three rows, and `--curve` took the known row off
again.

**Cause.** The metric counted robots' frames, while `--curve` and `max_batch` count the model's rows.

**Fix.** The label counts the rows that the model got, as in 0.3.0.

**Test.** `Metrics.LabelACallsTimeWithTheRowsThatTheModelGot`.

**Cost.** None.
