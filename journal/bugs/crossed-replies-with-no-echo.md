# A proxy that crosses the replies of a model with no echo is not seen

Area: models. Status: fixed.

**Found by** a model testing servers and models.

**How it showed.** Two robots each drove on the other's plan: 786 ticks in 10 s.

**Cause.** Such a reply holds nothing of its request, so a crossed one is, byte for byte, one that the model might have
given.

**Fix.** Such a model is [refused](../model-identity.md), unless the operator excuses it. **No other fix is possible at the server.** A connection for each call already stops stray and doubled
messages. A ping with a token shows only that the nearest end is the right one, and a proxy that moves whole messages
answers pings itself. One call at a time would not help either, since other servers share the proxy. The model must
send `request_id` back, which takes one line.

**Test.** `test_crossed_replies_drive_nobody`.

**Cost.** None.
