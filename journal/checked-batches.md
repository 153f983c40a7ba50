# Checking every batch

Area: batches. Status: open.

## The problem

A model testing models and batches made robots drive on each other's plans in four ways. All four remain.

| the model | why the server misses it |
| --- | --- |
| begins to reverse its rows within one load | after [a named load's](named-loads.md) first 32 batches, only one in 16 has [a known row](known-row.md) |
| swaps two rows in one batch of five | two good replays acquit the model, also in `--check` |
| reads the first row's instruction for all rows | an instruction counts as tested once it was in a trial, though no answer depended on it |
| begins to swap two middle rows | the known row tests only its own place |

`max_batch = 1` avoids all four. `cannot_name = ["load"]` puts a known row in every batch.

## What was tried

Neither patch is in the product, since each fails a check that must not be eased. Each applies alone to 0a8911c8.

[The smaller patch](paths/known-row-always.patch) has these rules:

- Every batch has a known row, with no switch.
- One mix-up condemns the load, if that frame then repeats its answer 16 times alone. `--check` runs 32 batches, and gives the same verdict.
- Tasks share a batch only once the answers to one frame have followed two real instructions.
- A trial of every place falls due after each 64 batches.

[The whole patch](paths/checked-batches.patch) also checks a load's first 32 batches in every row. Until then a real batch holds each frame twice,
and trials count toward the 32. That patch has the docs and a note for each bug.

| | neither | smaller | whole |
| --- | --- | --- | --- |
| `ServedFleet.IsNotLeftToTheFirstServerOfARestartedPool`, over 0.55 | | passes | **0.503** |
| `tools/checks/search`, property `batching`, at least 97% | | **88% on seed 10, 94% on seed 28** | passes |
| sites, mean metres, at least 1.02 | 1.048 | 1.022 | 1.001 |
| sites, worst with batches, at least 0.85 | 0.949 | 0.676 | 0.488 |
| seeds of 20 on which a model that swaps rows in one batch of five drives a robot wrong | | 3 | 0 |

The whole patch was measured on a slightly earlier commit. The smaller was run on the 29 sites that batch, and the other 91 were taken as unchanged.
With the smaller patch, site 111 loses 29% of its metres, and sites 30, 32, 53, 55, 69, 78 and 115 lose 20 to 25%.

Neither patch stops middle rows that begin to trade later in a load: those drive until the next trial. Holding each frame twice in every batch
would show them, but `scenarios/batching.toml` would fall from 14.2 m for each server-second to about 6.5. The known row alone leaves 12.1.

## What failed

- **The 32 checked batches slow a restarted pool.** Without them the pool recovers in time. A model over about 130 ms that joins under load also makes
  single calls for ten minutes or more. Faster trials cost eleven of the search's 30 `batching` fleets 5 to 57%.
- **The smaller patch makes two of the search's fleets drive less far than on single calls.** The cause was not traced. The whole patch passes there,
  and also limits a slow model's trials, in `BatchLimit::wants_next_size`. The next thing to try is the smaller patch with those limits.
- **The smaller patch fails two pacing tests.** `Frames.AreSkippedWhileABatchingPoolIsFarBehind` sends 0.322
  in vain, against 0.32. `Ride.IsSmoothOnAPoolThatIsALittleShortUnlessTheOperatorWantsMetres` goes for metres, and jolts 3.3 times a metre
  where it jolted 0.5 times. The whole patch gives that test `batch = 6`, which passes on only one seed of three. Both still fail with a tenth fewer robots.
