# An order's count was green for robots that did not obey it, or were not counted

Area: status. Status: fixed.

**Found by** following the manual's rollout, and by freezing a site.

**How it showed.** A rolled-back model had "9 of 9 robots obey". A hold had a green "7 of 7" in a fleet of 9, and a mistyped name a green "0 of 0".
The page showed the six oldest of eleven orders. A copied order was "By watcher" at all sites, and a new site's hold was dated 1970.

**Cause.** Green meant only that no robot was known to disobey. Having an order counted as obeying it. Each reader took the giver and the date from the signature for itself.

**Fix.** `ops/fleet/obedience` counts each order once, for the text, the page and the JSON. Green needs a robot that obeys, every site and relay in sight, and a robot for each name.
A robot counts only for the model that it follows, by the robot's own rule (`orders::overrides`). `list` and `repeat --wait` use that rule too.
A joining hold has no date: every relay of the site makes it, and their bytes must agree.

**Test.** `tests/ops/obedience_test.cpp`, the last two of `tests/real/orders/test_sites.py`, and `test_the_newest_order_comes_first` in `tests/ops/pages_test.py`.
