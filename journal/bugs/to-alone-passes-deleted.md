# `--to` alone passed a deleted time as sound

[unset-clock-hides-loss](unset-clock-hides-loss.md) tells of this too.
