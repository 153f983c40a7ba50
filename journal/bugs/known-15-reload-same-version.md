# A reload under the same version mixed rows unseen

Area: batches. Status: fixed.

**Found by** a model testing servers and models, from the known issues. A model that began to reverse its rows drove
6,435 ticks wrongly in 28 s.

**Cause.** A proof was trusted for up to a minute.

**Fix.** Every real batch ends in a row whose answer is known. A flaw that leaves the last row right has
[a test of its own](middle-rows-traded.md).

**Test.** `Batches.DriveNobodyWrongAfterAReloadUnderTheSameVersion`.

**Cost.** An eighth of the metres of `scenarios/batching.toml`, and up to 37% on a drawn site. See [the known
row](../known-row.md).
