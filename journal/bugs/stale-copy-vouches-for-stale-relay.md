# A robot's old copy vouched for a restored relay

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. A robot that had been off drove 2.6 m under a hold. In the same way a lifted
`model` order came back, and gave 20 plans.

**Cause.** Any node that had ever had a book from a sure relay was a witness.

**Fix.** No robot or server can prove that it missed nothing, so witnesses count only under `catch_up = "anyone"`, which is no longer the default. See
[the quorum](../quorum.md).

**Test.** `test_a_relay_that_returns_alone_takes_no_servers_word_for_the_orders`.
