# When the sanitizers' long runs start

Area: building. Status: current.

`./dev test` should take under 35 minutes on 32 cores, and takes about 37. Its longest check, `long-runs`, ended 160 s after the others.

| `long-runs` starts | ASan, s | TSan, s | checks, s | together |
| --- | --- | --- | --- | --- |
| with the checks | 410 | 94 | 770 | 1,274 |
| with the ASan suite, which gets three quarters of the cores | 615 | 127 | 534 | 1,276 |

Each row is one run. Those stages are short of processor time, so a new order saves nothing, and the first stays. Only less work would.
