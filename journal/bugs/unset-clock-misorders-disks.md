# With no battery clock, disks read out of order

[spare-board-prune-false-damage](spare-board-prune-false-damage.md) tells of this too.
