# Slots that drove nobody used up a site's cap and its reserve

Area: sites. Status: fixed.

**Found by** a model testing regions.

**How it showed.** A site at its cap stood on a slow replica, beside an idle one. A site whose own servers had turned
slow never got its reserve (useless-own-servers-void-reserve). After a rollout, idle slots of the old version filled a
reserve (idle-version-uses-up-reserve).

**Cause.** A relay counted every slot that it had been lent.

**Fix.** One function, `Demand::is_useless()`, says which slots can drive none of the robots that want plans. Those
count only toward the cap, and the site trades them one at a time. A robot that is too late by its own doing makes no
slot useless, or its site would plead for the whole pool. Going by the server's pace alone was tried first. That pace
rests on calls that were given up, so it stayed just under the limit, and the trade took 12 s. Three failures in a row
now suffice.

**Test.** `Loans.ASiteAtItsCapTradesAServerThatIsTooSlow`, `Loans.OwnServers*` and
`Loans.IdleSlotsOfAnotherVersionUseUpNoReserve`.
