# One message too many gave each robot the previous request's answer

Area: models. Status: fixed.

**Found by** a model testing servers and models. After a status message, or a doubled reply, up to 130 of the next 132
plans of a model with no echo were another robot's.

**Cause.** Only the order of messages on a connection tied a reply to its request.

**Fix.** Unless the model sends the request's id back, each connection serves one call, and the next is opened meanwhile. Any connection is dropped after a message that is no answer. The state is no such id, since two
requests can share it.

**Test.** `Openpi.NoMessageTooManyMeetsALaterRequestThoughTheModelEchoesNothing`.

**Cost.** A handshake for each call, for such a model. The address and the TLS context are kept from one connection to
the next.
