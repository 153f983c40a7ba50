# A spare board put an archive out of order

It is one bug with [restore-false-damage](restore-false-damage.md), which tells of both.
