# The missed-ticks alert came back after a lost scrape

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** A relay was down for one scrape. Fifteen minutes later the critical alert fired for old
missed ticks.

**Cause:** The rule compared with one instant, at which the series could be missing.

**Fix:** It compares the most in the last 15 minutes with the most in the day before. The series has the label
`boot`, so a new boot starts from nothing.

**Test:** `tests/ops/alerts_test.yml`, "a gap in old missed ticks is no news".

**Cost:** When a relay is upgraded the label appears, so the alert fires once for robots with old missed
ticks.
