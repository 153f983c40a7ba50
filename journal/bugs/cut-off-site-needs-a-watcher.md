# A site that missed a hold got it only from a watcher with a key

Area: orders. Status: open.

**Found by** a model testing a region's orders.

**How it showed.** York's line returned, and its robot drove on.

**Cause.** Nothing else could speak for the operator at another site.

**Fix.** The command puts a *warrant* for each site into a region's hold or limit: a MAC of the order under the operator's key for
that site. A shared server offers each of its sites the warranted orders that another has and none has lifted. The relay checks
the warrant and the key, as if the operator had called. Trusting the server's word was rejected: a stolen relay could then hold
every site, with no setting that allows it. A site that shares no server [still needs the watcher](../what-no-relay-can-know.md).

**Test.** `test_a_missed_hold_arrives_by_itself_unless_its_key_was_replaced`,
`test_a_shared_server_brings_no_lifted_order_to_a_site_whose_line_returns` and `Warrants.*`.

**Cost.** 8 bytes in the order for each site, and about 15 more. With 40 sites, about 120 such limits fit in a book, where 700
did.

A model testing this fix had a restarted server bring a lifted hold from its file. A server now offers only the orders of sites that it
has heard in this boot: `test_a_shared_server_that_restarts_brings_no_order_from_its_file`.
