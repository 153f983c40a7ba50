# A bare handshake passed for catching up

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. A wiped relay shook hands with its peer, the line failed, and a robot drove 3.5 m
under a hold.

**Cause.** A seed counted as answered at the handshake, but as a peer only from its first greeting. In between, the relay took itself to be alone.

**Fix.** Each seed is a member, under its address until it has a name. See [the quorum](../quorum.md).

**Test.** `Quorum.IsNotMadeByAHandshake`.
