# A name lookup of over 1.3 s meant no link, ever, and no message

Area: networks. Status: fixed.

**Found by** models testing relays and the operator's tools.

**How it showed.** With lookups of 2 or 5 s, no node linked again after a relay's restart, and none said why.

**Cause.** Each dial owned its lookup, and the roster closes a dial after 1.3 s, so every answer was thrown away.

**Fix.** `io::Names` looks up in the background, beyond any dial, and keeps the last good answer. A slow or failed
lookup warns.

**Test.** `Networks.ALookUpOutlastsItsDialAndItsAnswerOutlastsTheNameServer`.

**Cost.** A node's first dial of a name waits for its next round, up to 0.4 s.
