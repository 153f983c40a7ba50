# A metered modem carried twice what the manual allows

Area: networks. Status: fixed.

**Found by** a model that counted a second interface's bytes.

**How it showed.** On a 350 ms model, eight hours took 1.1 GB where 0.5 is stated.

**Cause.** One frame in 16 timed the idle radio. A slow model takes all 15 frames a second, so the copies alone were 0.65 GB.

**Fix.** A later interface gets a copy at most every 15 s. [The design](../two-radios.md#copies-by-the-clock) has the figures.

**Test.** `BundlesTest.CopiesCostAMeteredRadioLittleHoweverManyFramesAreSent`.
