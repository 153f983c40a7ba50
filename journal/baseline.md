# The baseline

Area: figures. Status: history.

The tag `baseline` is commit d2d54f3. It is the first that ran the whole fleet as real processes, kept
the promises through a killed and a paused relay, and had its audit, tests and commands. It paces
evenly: every robot that wants to move gets frames at one period, and a frame with no free slot is
dropped.

400 robots, 200 servers and 4 relays, 120 s, real processes, measured a few commits before the tag:

| expiry | faults | `fresh_share` | `metres_per_server_s` | broken promises |
| --- | --- | --- | --- | --- |
| 500 | none | 0.154 | 0.040 | 0 |
| 1,500 | none | 0.978 | 1.88 | 0 |
| 500 | one relay killed, one paused for 5 s | 0.154 | 0.040 | 0 |
| 1,500 | the same | 0.980 | 1.88 | 0 |

The first run with faults at expiry 1,500 did break P1: a plan started 500.001 ms after its frame.
[two-deadlines-on-a-command.md](two-deadlines-on-a-command.md) has the fix, which the tag includes.

Known to be wrong at the tag: `./dev test` stops while building under ThreadSanitizer, on a warning
about Asio's fences, and a relay that restarts gets no robots back.
