# The audit refused a brake step that only undid a lost rise

Area: lab. Status: fixed.

Seed 72 of the search with radios gave "after a gap it did not brake", on a base that only knows a timeout. Its rise was as steep as its brake.
A plan's first command, from 0.164 to 0.240 rad/s, never came. The robot could not know that, so it braked a full step from 0.240, to what the base
still held. A longer step would have broken P4 if the command had come.

The audit now allows an equal command only where the log shows such a lost one on the tick before, and no other tick is missing. It still times the stop against 300 ms.
