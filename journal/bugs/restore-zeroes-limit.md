# A restored backup made the limit zero

[limit-unsaved-after-move](limit-unsaved-after-move.md) tells of this too.
