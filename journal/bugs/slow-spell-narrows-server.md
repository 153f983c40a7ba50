# A slow spell left a wide server with a slot or two

Area: models. Status: open.

**Found by** the simulator's search (seeds 910118 and 910861).

**Showed.** Twenty seconds after a model had been slow for four, fleets still drove as little as 5% of their pace.

**Cause.** The first slow calls of a spell are also the first in a crowd, so they look like a queue, and the server cuts
its slots. A lower limit hides all evidence for a higher one, and the next try came only after 200 calls, or 1,600.

**Fix.** A fall is believed only once a try of more slots has failed, and that try comes after eight rounds of calls. A
relay also forgets a tier's latencies when one of its servers cuts its slots, since those calls had queued.

Metres against the same fleet with no spell (96 drawn spells), or against the right `slots` (32 seeds): mean; worst.

| | a spell: 2 slots each | 4 | 16 | runs 4 of 16 | 2 of 8 | 1 of 8 | that, never cancelling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.96; 0.55 | 0.93; 0.28 | 0.97; 0.05 | 0.84; 0.55 | 0.90; 0.53 | 0.90; 0.68 | 0.96; 0.61 |
| an early try only after a change of pace | 0.99; 0.65 | 0.95; 0.48 | 0.99; 0.91 | 0.84; 0.51 | 0.90; 0.53 | 0.90; 0.68 | 0.96; 0.61 |
| an early try after each fall | 1.00; 0.83 | 0.97; 0.83 | 0.99; 0.91 | 0.90; 0.62 | 0.95; 0.69 | 0.88; 0.59 | 0.89; 0.55 |
| **and the tier forgets** | 0.99; 0.83 | 0.96; 0.65 | 0.99; 0.87 | 0.87; 0.57 | 0.95; 0.50 | 0.94; 0.46 | 0.97; 0.69 |

**Test.** `Recovery.AWideServerKeepsItsSlotsAfterASlowSpell`.

**Cost.** A model that does queue gets one more failed try, which makes a few calls late.

**Still open.** A model that runs few of its slots and drops late calls can keep one slot too many, since under steady
load that foretells as well as the right number. Its fleet then drives as little as half as far. Set `slots` to what it runs.
[Two later rules](../one-breaker.md#still-open) mended most seeds. `tests/known-bugs/relay/narrow-model-keeps-too-many-slots.py` shows the rest.
