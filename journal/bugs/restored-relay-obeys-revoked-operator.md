# A restored relay took an order from a revoked operator

Area: keys. Status: fixed.

**Found by** the outside check's `history`, in which a script keeps giving orders with a revoked key.

**How it showed.** A relay started on a keyring from before the revocation. It learnt of the revocation 16 ms later, and had taken a hold
by then. The hold spread to every relay, and stood. A lift would have spread likewise.

**Cause.** A restored relay waits for a server's list of withdrawn keys before it steers, and before it answers an archive. It did not wait
before it heard an operator.

**Fix.** A relay drops operators' datagrams until it has a server's list, or has run for 3 s. The command repeats its request.

| option | why not |
| --- | --- |
| wait for a server, however long | Nobody could hold a fleet before switching its servers on |
| take another relay's list as enough | Two relays that were restored together would vouch for each other before a server came |
| drop an order once its giver is found to be revoked | Revoking a key rightly leaves its earlier orders in force, and no clock orders the two |

**Test.** `test_a_restored_relay_awaits_its_servers_list_before_it_takes_an_order`.

**Cost.** With no server up, an order to a relay in its first 3 s waits. A restored relay that hears nobody for longer still obeys its own keyring.
