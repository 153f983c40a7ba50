# A spare board put an archive out of order

Area: logs. Status: fixed.

It is one bug with [restore-false-damage](restore-false-damage.md), which tells of both.
