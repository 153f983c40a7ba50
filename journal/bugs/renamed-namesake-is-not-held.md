# A site that moved in under a resident's name got no joining hold

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A site joined a region that had one of its name, and was renamed. It drove through the region's hold.

**Cause.** The other keyrings listed its old name, though they meant the resident.

**Fix.** Sites are [told apart by their secrets](newcomer-under-removed-name-is-not-held.md), so the newcomer joins under any name.

**Test.** `test_a_namesake_that_is_renamed_joins`.
