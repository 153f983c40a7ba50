# What the relays had not heard of counted as obeying

Area: orders. Status: fixed.

**Found by** a model that had not written the orders, on real processes.

**Cause.** Each answer was built from what some relays knew, as if that were all.

| case | what happened | fix |
| --- | --- | --- |
| One of three relays is cut off, with a server and a robot | `hold --all --wait` exited with 0, and that robot drove on. Status left it out of the count. | `--wait` needs an answer from every relay, and from each address that the operator gave. Status counts the robots of a relay that lacks the order. |
| A wiped relay has just started | `list` showed no order, with status 0. With no `relays` in its config, it could also confirm from one disk. | Unless another relay vouches for it, it gives such answers only after 3 s, by when running nodes have dialled it. |
| All relays have just restarted | `--wait` said "0 of 0 robots obey" with status 0, and a robot drove 0.27 m more. | A roll call needs a relay that has run for 3 s. |
| A wiped relay, a new keyring, and the other relay down | The relay ignored the server's copy, whose seal it could not check, and steered a held robot. | Such a copy is a trace of orders, so the relay waits for the others. |
| A site missed an order | The region's status called it an order for "all robots". | Status names the sites that have it, and the command says to repeat it. |
| A robot brings a `model` order from another cluster | That outranked the new cluster's first order, while `--wait` said that the robot obeyed. | A rank is at least the operator's clock, as well as above every rank in force. |

**Tests.** tests/real/orders/test_doubts.py, and `Orders.AreNot*` in tests/relay.

**Cost.** While a relay is dead, `--wait` runs to its timeout and exits with 4: nothing tells a dead relay from one that is cut off.
Orders take effect as soon as before.
