# A brake that did not reach rest had no cause

Area: logs. Status: fixed.

It is one bug with [eased-stop-wrong-cause](eased-stop-wrong-cause.md), which tells of all three.
