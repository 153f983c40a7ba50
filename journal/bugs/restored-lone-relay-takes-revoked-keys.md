# A restored lone relay kept a revoked operator's hold

Area: keys. Status: open.

**Found by** a model testing keys.

**How it showed.** With the pool off, the relay took the hold, and kept it after a server had brought the revocation.

**Cause.** The relay could not tell whether the order or the revocation came first.

**Fix.** A server has its list from the site's relays. If there is one relay, and neither its keyring nor an archive's withdraws
the key, then the list is from before this boot. So the relay lifts that key's orders whose ids it made in this boot. It goes by
its first server, and spares an order that someone has repeated. Beside a new server, [nothing tells
it](../what-no-relay-can-know.md).

**Test.** `test_a_restored_lone_relay_ends_only_the_orders_that_a_key_gave_once_revoked` and
`test_a_hold_stands_if_the_archive_has_its_givers_later_revocation_first`.

**Cost.** The revoked key's command has exited with 0, and its hold then ends with no operator's lift. The history says why.
