# A large book of orders could not cross a thin line

Area: orders. Status: fixed.

**Found by** a model testing operators' orders, on real processes. With 330 limits in force, no hold could be given over 2 Mbit/s with a queue of 50
ms, and a robot behind such a link never got a lift. A full history could not be listed over 10 Mbit/s.

**Cause.** The book went as one burst, of which the queue dropped the end. Each repeat was a new whole burst.

**Fix.** A relay sends any book, history or report of over four datagrams in acknowledged parts, as frames are sent. That needs no new message, and
older receivers take it. A report on a new order leaves a large book out. A robot or server that hands its copy back to a relay still sends one burst.

**Test.** `LargeBook.*` in tests/relay.
