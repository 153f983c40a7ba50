# Batches of a model that names its loads

Area: batches. Status: replaced by [checked-batches.md](checked-batches.md).

[The known row](known-row.md) catches a reload that nobody announces. It cost a sixth of the metres of `scenarios/batching.toml`: its own
9 ms, and the larger batches that relays chose to spread them over. A reply now [names its load](model-identity.md), and a batch that another
load answers is withheld, so such a model announces every reload.

An earlier prototype, with a reload that reverses rows, broke P5 on no tick with a new name, and on 150,559 under the same name. So the row
stays as an occasional check on the name.

| rule | why |
| --- | --- |
| The first 32 batches of a load keep the row | With `max_batch = 4` a proof is four trials, which a model that mixes up one batch in five passes 40% of the time |
| Then one batch in 16 has it | It costs 0.4% of a slot, and ends a false name's harm within 15 batches |
| A load that has once seemed to mix up rows keeps it for good | Its name has proved to vouch for nothing |
| A size of 2 is proved too | Without the row, real batches have that size |
| One batch mixed up twice ends the load's batches | It replaces passes of 2, 16 and then 128. The frame must first get its own answer eight times alone |

## Figures

`scenarios/batching.toml` over 40 s, on seeds 11 and 12. Each row adds to the one before.

| | metres per server-second | longest wait | jolts a metre | stops in 100 m |
| --- | --- | --- | --- | --- |
| a known row in every batch | 11.66 | 10.4 s | 3.72 | 30.6 |
| the rules above, and all sizes proved before joining | 12.64 | 8.7 s | 3.19 | 28.5 |
| the three mends below | 13.44 | 8.6 s | 3.16 | 21.5 |

Over 120 s on seeds 21 to 23, which were not tuned on, it is 13.20 against 11.83. A model that names no load drives 11.78 there.

With these robots' rules the ceiling is 16.6. Idle slots take 6% of that, and most of the rest is starts from rest, and frames that wait for a batch.

## Before joining

Made-up frames prove, compile and time each size, but they share one task, and a model may tell none of them apart. So they are forgotten at
joining, and the largest size must pass again with real frames, as after a new task. A server now has all sizes
after 7 s, where it took about 20. The price is that a restarted server stays out for about 4 s longer.

Robots that have no other server [do not wait for that](bugs/restarted-pool-proves-first.md).

A size that crashes the model brings a new load, whose rehearsal would crash it again, and the server would never join. A new load
therefore inherits the back-off of a crash.

## What failed

- **Qualifying on real frames as soon as two differed.** Each of the next two tasks suspended it again, and the four examples left so poor a choice
  of known rows that most batches needed two. It now waits for a frame for each place.
- **Offering 15 rows during the first 32 batches, and then 16.** Servers got there at different times, and relays sort them by their rows. The offer is now 16 throughout.
- **Starting with credit for four doubts about traded plans.** Robots that turn round trade plans by chance, so every server withheld four
  sound batches in its first seconds. A named load earns that credit instead.
- **Testing a failed batch's size without its occasional known row.** When calls of three began to fail, two rows and a known one were tested as a size of 2, which passed.
  On 5 of 16 seeds a server went on offering 16 rows, and the fleet drove a fifth to a half as far.

The second known row stays, though it would be simpler without: a model that names no load and has few plans would lose its batches.

## Seeds

A sampling policy's answers were too random to prove. Each row now may carry a seed, which a replay repeats. A hash of the picture would
need no field, but a rendered camera on a standing robot would then draw the same "stay" for ever. The seed is the boot id plus the frame's number.
