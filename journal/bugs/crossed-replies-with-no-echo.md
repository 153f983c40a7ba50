# A proxy that crosses the replies of a model with no echo is not seen

**Found by** a model testing servers and models.

**How it showed.** Two robots each drove on the other's plan: 786 ticks in 10 s.

**Cause.** Such a reply holds nothing of its request, so a crossed one is, byte for byte, one that the model might have
given.

**Fix.** **None, and none is possible at the server.** A connection for each call already stops stray and doubled
messages. A ping with a token shows only that the nearest end is the right one, and a proxy that moves whole messages
answers pings itself. One call at a time would not help either, since other servers share the proxy. The model must
send `request_id` back, which takes one line.

**Test.** `tests/known-bugs/models/crossed-replies-with-no-echo.py` is expected to fail.

**Cost.** None.
