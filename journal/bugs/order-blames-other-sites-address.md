# One site's dead relay was given as another's

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** The command said that no relay answered at York, with the address of Leeds's relay.

**Cause.** Each of the network's warnings was put under each silent site.

**Fix.** Each is given once, under no site.

**Test.** `test_a_silent_address_is_given_as_no_other_sites`.
