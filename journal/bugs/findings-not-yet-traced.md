# Findings that are not yet traced

Area: lab. Status: open.

Each was seen in a few runs at most, and has no script. [The known issues](../../docs/known-issues.md#findings-that-are-not-yet-traced) sum them up.

- **P4.** Real runs broke it on [a starved or busy machine](../../docs/performance.md#on-a-busy-machine). A few others [skipped ticks with no known cause](ticks-skipped-with-no-witness.md).
- **P4.** In one run of a VDA 5050 test on crowded cores, a command left late. No bare timer ran, so a stall is likely but not shown.
- **P4.** On a busy host that stalled, six tests of real processes skipped ticks that the audit did not excuse. In the one whose records were kept, [stalls of under 8 ms each](ticks-skipped-with-no-witness.md) filled the tick.
- **The outside check.** On shared cores, `bad-batches` once had a wait of 15.15 s, against 15. In `field`, a robot that took turns once stood for the last 8 s.
  `batched` once took 5.6 s to recover, against 5, while its host stalled.
  On the release, with a host that withheld up to 30% of the cores' time, most parts failed: ticks were missed with no stall on record, or robots stood too long.
- **Waits.** On a short pool, after faults of relays, single robots waited about 90 s where the rest waited 50.
- **Jolts.** 24 small sites on a short pool of 20 GPUs have 0.45 jolts a metre, where an earlier build had 0.35. Two robots on a thin line can meet on every frame for some seconds.
- **The simulator.** In one run of a tenth of the region under faults, real robots stopped twice as often as simulated ones.
- **The simulator.** When all robots change relay, they need over twice their usual processor time for 0.3 s. A real run that lacks the cores for that [loses far more metres](../faults-on-real-processes.md), and its report may not say why.
  With `[network]` at the cloud's figures, the simulated site of `bench/faults.py` has plans for only 83% of the time with no fault. That is not traced.
- **P4.** With 10,000 real robots, one command came 0.03 ms too soon. That fleet has not run since.
