# A known row in every batch

Area: batches. Status: current.

A model can change under the same version, on the same connections, between any two calls. No schedule of trials can
keep its mixed rows from robots. Only the batch itself can show that it is in order.

| option | verdict |
| --- | --- |
| Echo an id in each row | A wrapper copies it back whatever becomes of the plans. |
| Suspend batches at each new connection | Misses a reload that keeps its connections, and a model with no echo has a new one for each call. |
| A known row in every few batches | The others drive unchecked. |
| A known row at a random place | In the middle it survives a reversal, and at the front it misses rows that were never computed. |
| A known row at the end of each batch | Chosen. Reversing, shifting, copying the first row and stopping short all change the last row. |

Its answer must differ from every other row's, or its moving would show nothing. So it is chosen far from those robots'
last answers, and with another task than the first. If two come out alike all the same, the batch is withheld, unless every row is
alike. Where that is common, [a second known row](bugs/shifted-rows-pass-known-row.md) goes first.

## What it costs

Simulated with seed 1, on the same code but for the new proof. The known row and the trials were not measured apart. The
loss follows from the row: a 150 ms model at `batch_cost` 0.26 had time for three frames, and with a fourth it drives no
further than on single calls.

| figure | before | after |
| --- | --- | --- |
| `batch`, metres per server-second | 14.22 | 12.46 |
| at `batch_cost` 0.26 and 0.47, against turns by timer | 1.04, 1.06 | 0.82, 0.87 |
| `batch-long-expiry`; its longest wait | 37.6; 14.0 s | 32.9; 16.3 s |
| `batch-31-servers`, `fresh_share` | 0.974 | 0.916 |
| `batch-empty` and `batch-uneven`, against single calls | 0.980, 0.976 | 1.000, 0.989 |
| 120 sites against earlier releases, mean | 1.05 | 1.023 |
| sites 111, 78, 69, 94 and 53 | 1.00, 1.01, 0.99, 1.04, 1.01 | 0.63, 0.71, 0.75, 0.81, 0.83 |
| the batching fleets of tests/pacing, in metres | 227, 2,960, 132 | 183, 2,600, 95 |

The 350 ms rows gain, since batches that are too slow to drive are now retested only every five minutes.

Batching still gains half on site 53, and 85% on site 115. On sites 69, 78, 94 and 111 it drove 3 to 8% less than single calls
when first measured, so such a fleet should set `max_batch = 1`.

## What failed

- Renewing the examples with every single call. A frame with two good answers was weeded out only to be replaced by another,
  and such a model never got batches. Four are now renewed at each retest.
- Measuring noise on the oldest example. After a reload with other weights that made all answers seem alike, for good. The
  latest answer is repeated instead.
- Calling a row mixed whenever another row's answer was nearer its own. Junk is far from everything, so it took all sizes away.
- Proving a size of 2, which no real batch has. It made the way to 16 rows a thirtieth longer.
