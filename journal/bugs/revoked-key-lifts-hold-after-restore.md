# A restored relay obeyed a revoked operator

Area: orders. Status: fixed.

**Found by** two models, testing orders and keys, on real processes. The revoked key lifted a hold for good, and gave an order that spread.

**Cause.** A relay changed its book before any node had told it which keys are withdrawn.

**Fix.** Only a sure relay changes its book, and a relay is sure only with its peers' lists. Until then it saves a hold or limit aside with the key's
name, steers nobody, and checks the key on catching up. A site's only relay takes no lift or `model` order until it has a server's list. It does take
a hold, so that a fleet with no servers can be held.

**Test.** `test_a_restored_relay_takes_no_withdrawn_key_before_the_other_relay_is_back` and
`test_a_restored_lone_relay_lifts_nothing_until_it_has_a_servers_list`.
