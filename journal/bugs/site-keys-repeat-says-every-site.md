# One site's key answered for the region

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** Its `repeat` said that a hold was in force at every site. Its lift of a region's hold exited with 0
(site-keys-lift-passes-for-regions).

**Cause.** The key alone decided which sites had to answer.

**Fix.** A region's order decides that too. Such a `repeat` is refused, and such a lift exits with 5.

**Test.** `test_one_sites_key_does_not_answer_for_the_region`.
