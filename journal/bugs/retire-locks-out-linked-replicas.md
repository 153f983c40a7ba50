# `retire` locked out linked replicas

Area: keys. Status: fixed.

**Found by** a model testing keys.

**How it showed.** With one of three replicas on the new key, `retire` said that every node had it.

**Cause.** A relay kept one claim for each key's name.

**Fix.** A relay also reports each replica that is linked now, and `retire` names those under an old secret.

**Test.** `test_retire_names_a_replica_that_is_linked_under_the_old_secret`.
