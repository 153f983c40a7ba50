# A repeated lift left a second, bare entry

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The history listed one order twice, once with no giver or reason.

**Cause.** A relay stored the bare id that it was sent, and `list` told entries apart by their dates.

**Fix.** The relay fills in the order from its book, and `list` joins entries by id.

**Test.** `test_a_lift_by_its_id_alone_leaves_one_whole_entry`.
