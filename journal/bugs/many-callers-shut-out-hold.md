# Commands that waited shut out a hold

Area: orders. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** While 32 of a customer's commands waited for a frozen robot, its next hold said that no relay answered. A site or the vendor met the same at 256.

**Cause.** A full table refused the newest link, which is the one that may bring a hold. And 25 waiting commands spend all of a customer's 500 requests a second, so a hold's requests were dropped by lot.

**Fix.** A new link is always taken. The command that has had nothing urgent to say for longest gives way, and dials again. Desks that watch a robot have room of their own, since losing a link would end their driving.
A request that begins an order, or brings a hold that is under a second old, has a separate allowance. A customer can thus cost a hub twice the links and requests that it could.
Urgency goes by the hold's age in the book, and not by the link's age, since commands that gave way return on new links.

**Test.** `EstateOrders.CommandsThatWaitShutOutAndDelayNoHold`, `ASiteThatHasSpentItsRateStillGivesAHoldAtOnce`, and `test_commands_that_wait_shut_out_no_hold` with real processes.
