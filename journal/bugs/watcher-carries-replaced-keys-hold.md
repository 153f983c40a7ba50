# The watcher carried a revoked key's hold once its owner had a new key

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** York had refused the key, and took the hold from the watcher.

**Cause.** An order named its giver, but not the giver's key.

**Fix.** None. [One was built](../paths/three-guesses-about-orders.patch), and undone. The relay refused a copy whose key's
generation it had revoked. But a rightful hold then never reached a site once its giver's key was renewed with `--keep-newest`,
and robots drove. The keyring is the same in both cases, and no clock tells whether the order came first.

A model that did not write this refuted it as a proof. A full `revoke` and then `issue` leave the same kind of entry as `issue` and then `--keep-newest`, but
the master knows which it ran. The keyring could keep the generation up to which every key was revoked, and the watcher could go by that.

That mark is not built, since it has the same flaw. An operator gives a hold that misses York, and then loses the key, which is revoked in full and
issued anew. Those are the script's steps with the hold first, and they leave the same keyrings and the same order but for its giver's date. York
would refuse that rightful hold, and drive. As it is, a thief's hold stands robots until someone lifts it.

**Test.** `tests/known-bugs/orders/watcher-carries-replaced-keys-hold.py`. `test_the_watcher_carries_a_hold_whose_givers_key_has_been_renewed`
runs both rightful histories.

**Checked** by a model that wrote none of this. The argument holds for any rule that reads only the keyrings and the order, and the giver's date is
the thief's to choose. It does not show that no fix is possible, since the relay that took the hold saw the two histories differ. Two fixes are untried:

- That relay could date the order itself, for the watcher to compare with the date of the full revocation. This rests on two clocks.
- `revoke` could ask the relays for that key's orders in force, as `retire` asks them for nodes, and note their ids in the keyring. The watcher would
  carry only those, or all if a site did not answer.
