# A finished route's stop was blamed on the next order

Area: logs. Status: fixed.

It is one bug with [eased-stop-wrong-cause](eased-stop-wrong-cause.md), which tells of all three.
