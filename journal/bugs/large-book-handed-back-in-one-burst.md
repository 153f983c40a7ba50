# A large book of orders never came back over a thin line

Area: orders. Status: fixed.

**Found by** a model reading the code.

**How it showed.** A wiped relay did not get 25 kB of orders from a robot or server behind a queue of ten packets.

**Cause.** Only relays sent books in parts.

**Fix.** Robots and servers use the link's courier too.

**Test.** `LargeBook.ComesBackFromAServer` and `ComesBackFromARobot`.
