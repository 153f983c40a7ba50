# An order to 400 sites asks only those that have yet to take it

Area: orders. Status: current.

## The problem

With 400 well sites, nine holds of ten exited with 5 after 10 s, and said of up to 42 sites that the hold had not arrived. Their robots were all held.
The command sent 470 to 740 MB, where one request and one report for each relay is about 4 MB. It had three costs:

- It sent the whole order to every relay each 50 ms, until all sites were settled at the same moment.
- Each report made it judge all sites again, and each judgement copied the region's 400 names.
- Its last check, for sites that the key lacks, compared every site's list with every site.

One site out of reach also made `model` change nothing, even with `--force`. If each of 400 sites is away 1% of the time, a rollback then works 2% of the time.

## Options

| option | result |
| --- | --- |
| Remember settled sites, and back off for each site | A sketch took 1.9 s and 21 to 28 MB, with five cores. Its back-off also slows the retries to a single site on a lossy path. |
| **Remember settled sites, and space the rounds by the number that are left** | Chosen. A round takes 1 ms for each such site, from 50 to 400 ms. Up to 50 sites are asked as often as before, and no site needs a timer. |
| A digest in place of the region's names in each report | Built later: see [below](#where-the-second-went). |

## Figures

400 real relays ran on loopback, on three cores of a busy machine. The idle relays alone took two cores, so every row is of a saturated rig. The changes were not timed one by one.

| `hold --all --wait` | runs | exit | time | on the wire | sites named as missed |
| --- | --- | --- | --- | --- | --- |
| before, 800 robots, three shared cores | 1 | 5 | 10.5 s | 255 MB | 156 |
| after, the same | 2 | 0 | 8.3 and 8.4 s | 39 and 40 MB | 0 |
| after, no robot attached, the command on its own core | 2 | 0 | 1.1 and 1.3 s | 10 and 14 MB | 0 |
| after, with the command held to about an eighth of a core | 2 | 5 | 10.9 and 11.6 s | 14 MB | 370 and 387 |

In the second row the last robot took the hold after 7 s, and the command used 1.7 s of processor time.
The last row is why a silent site now reads "NOT known to have arrived". Only a refusal shows that an order has not.
In virtual time, 60 sites beside a silent one sent 6,060 reports before, and at most 240 now (`tests/relay/many_sites_test.cpp`).

### With 32 cores

505061d9 and b26bc17d ran in turn, three times, on a virtual machine with 32 EPYC cores and no other work. Each site had one real relay and two parked robots, on loopback.
The robots and 67 shared servers were the shipped logic on real sockets, in three processes. No priority was raised. Relays saved to a tmpfs, except in the last hold of each row of b26bc17d.
*Held up* is how long the cores waited for their host, summed over the turn, which also ran [the estate](pods.md#the-estate-as-real-processes).

| commit | held up, s | exit | `hold --all --wait`, s | last robot held, s | MB | sites named as missed |
| --- | --- | --- | --- | --- | --- | --- |
| 505061d9 | 824 | 5 | 10.2 | 4.7 | 576 | 26 |
| b26bc17d | 781 | 0 | 8.05, 6.89, 6.88, 5.78 | 5.6 to 7.9 | 27 to 30 | 0 |
| 505061d9 | 813 | 5 | 10.2 | 7.2 | 429 | 45 |
| b26bc17d | 412 | 0 | 1.78, 3.16, 1.82, 1.77 | 1.6 to 3.0 | 24 | 0 |
| 505061d9 | 1 | 5 | 10.2 | **0.48** | 643 | 47 |
| b26bc17d | 1 | 0 | 1.96, 2.09, 2.46, 2.31 | **1.6 to 2.1** | 24 to 25 | 0 |

All 800 robots were held every time, and each lift exited as its hold had. **The aim of 2 s was missed then:** four holds of twelve met it, and one of four on the calm host.
There the last robot also took the hold over a second later than in the old release's one calm run.

### Where the second went

The rounds and the names were the suspects. Both were real, and both were the lesser part. **An operator's dial built 32 hellos on average, and threw 31 away.**
Four bits of the nonce marked it as an operator's, a fifth chose its traffic class, and OpenSSL draws the nonce itself. That mark came after 505061d9. The 400 dials
then outlasted their own patience of 150 ms, so most began again. `perf` gave them 43% of the command's time.

400 real relays ran on three cores with no robots, and the command on a fourth, in turn with the other builds. The host was busy, so trust the counts before the seconds. The least is 800 hellos.

| `hold --all --wait` | runs | s | the command's processor, s | MB | hellos sent |
| --- | --- | --- | --- | --- | --- |
| before | 4 | 1.74 to 2.16 | 1.15 to 1.43 | 14 to 16 | 1,770 to 2,162 |
| with a digest for the names, a site asked again after 50, 100, 200 and 400 ms, and 16 dials a millisecond | 4 | 0.79 to 1.47 | 0.68 to 1.09 | 4.4 to 5.2 | 1,104 to 1,562 |
| and the mark as a second ALPN name, and no walk of all links for each new one | 5 | 0.39 to 0.44 | 0.23 to 0.29 | 4.0 to 4.8 | 800 to 802 |
| **the same, with all dials at once** | 3 | **0.48 to 0.75** | 0.30 to 0.39 | 5.6 to 9.9 | 800 to 811 |

The last row was chosen. Spacing the dials took 20 lines, and gains only on loopback, where the first site's answer comes before the last dial. The walk, in `KeyRenewal`, was 13% of the profile.
The digest and the rounds were not timed apart: the digest accounts for the bytes, and the rounds for up to 350 ms of each hold. What is left is mostly the 400 key exchanges.
`bench/hold_sites.py` repeats the measurement, with robots.

## A model while a site is away

`model` first reads each site's orders, to outrank them and to check its servers. That reading now ends 1.5 s after the last site that answered, and the order goes to all sites.
The clock ranks it above what a silent site may hold. If that clock was wrong, status shows the order as overridden there.

Leaving the silent sites out of the second step would have kept the check of servers whole. But a site that was merely slow would then have missed a rollback.
So such a site gets the order, and the command exits with 4 if the site proves to have no server of that version.

## The full book

A regional hold or limit has a warrant of 8 bytes for each site, so about 15 fill the book at 400 sites. Leaving the warrants out of later orders would make room,
but shared servers could then not bring those orders to a site that missed them. One signature for each order would mend it. It is a [known issue](../docs/known-issues.md).
