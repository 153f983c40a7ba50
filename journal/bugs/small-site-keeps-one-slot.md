# A small site stayed on one far slot, while smaller sites kept two

Area: sites. Status: fixed, but for a site with one near and one far slot.

**Found by** a model that looked for slots bouncing between sites, and found none. It ran four sites of 30 robots and two of 10, on 11 GPUs.

**Showed.** On 3 seeds of 14, a site of 30 had one cloud GPU for most of the run, and a fresh share of 0.65 to 0.81. Sites of 10 held two near GPUs each.
Before sites gathered their slots at one distance, the worst site on those 14 seeds had 0.85.

**Cause.** A site that pleads for a slot at a new distance counts 0.8 of a slot more than it holds. That nearly doubled what a site with one slot seemed to have.

**Fix.** Only a site with two other slots counts so. Halving the 0.8 for the others left a site at 0.89, and a quarter of it one at 0.90, against 0.94 on six seeds.

| on new seeds | fresh share, before and after | jolts a metre | worst site's fresh share |
| --- | --- | --- | --- |
| the six sites, ten seeds | 0.943, 0.948 | 0.42, 0.35 | 0.65, 0.78 |
| the region's tenth, three seeds | 0.968, 0.966 | 0.19, 0.19 | 0.95, 0.94 |
| the region, one seed | 0.977, 0.977 | 0.13, 0.13 | 0.967, 0.964 |

**Test.** `DemandTest.ASitePleadsLeastForASlotThatHasNoOtherAtItsDistance`.

**Cost.** None in metres.

**Still open.** One near and one far slot carry fewer robots than their worth suggests, and no server trades one for the other. That is the 0.78 above,
which was 0.80 before. `tests/known-bugs/relay/small-site-splits-its-slots.py` shows it.
