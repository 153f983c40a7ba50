# A restored backup made the limit zero

Area: orders. Status: fixed.

[limit-unsaved-after-move](limit-unsaved-after-move.md) tells of this too.
