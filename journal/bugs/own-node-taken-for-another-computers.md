# A node on the robot was taken for another computer's

Area: orders. Status: fixed.

**How it showed.** With Cyclone's `ManySocketsMode` at `many`, the robot never drove, and said that its stop node was on another computer.

**Cause.** A message counts as another computer's unless its packet is found. The bridge watched the sockets of a domain, and with that setting
a participant opens its own. Those had no filter against other computers either. By reading, a reader that was sent a history a second time
would have missed its packets too, since only later numbers were searched.

**Fix.** The participant's sockets are adopted too, and a message that comes again keeps its number and its computer.

**Test.** `tests/real/ros/test_linking.py` and `Arrivals.FindAMessagesNumberAndComputerByItsStamp`.
