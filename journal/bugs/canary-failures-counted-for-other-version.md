# A canary's invalid plans were counted against the sound version

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A balancer gave one call in three to a version whose plans were far over the
limits. Status counted 13 invalid plans for the other version.

**Cause.** The relay counted each answer under the version that its server offered.

**Fix.** An answer counts for the version that it names. Only a call with no such name counts for
the offered one. Breakers still go by the offered version, since that is all that a relay can
choose.

**Test.** `Counted.ACanarysInvalidPlansAreItsOwn`.
