# With no battery clock, disks read out of order

Area: logs. Status: fixed.

[spare-board-prune-false-damage](spare-board-prune-false-damage.md) tells of this too.
