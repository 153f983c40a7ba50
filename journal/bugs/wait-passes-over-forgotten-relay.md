# Relays forgot each other until the first order

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. After a restart, `hold --all --wait` exited with 0 while a forgotten relay steered.
A relay with no `relays` confirmed from one disk.

**Cause.** Names were saved and passed on only with a book.

**Fix.** Members are saved from the first start, and relays exchange them. No order is confirmed until each member's config names another. See [the
quorum](../quorum.md).

**Test.** `Quorum.CountsARelayThatWasOnlyHeardBeforeAnyOrder` and `Quorum.ConfirmsNothingWhileAMemberWouldNotWaitAfterAWipe`.
