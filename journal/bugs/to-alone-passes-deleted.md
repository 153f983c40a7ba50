# `--to` alone passed a deleted time as sound

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

[unset-clock-hides-loss](unset-clock-hides-loss.md) tells of this too.
