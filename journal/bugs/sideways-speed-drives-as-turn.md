# A sideways speed drove as a turn rate

Area: models. Status: fixed.

**Found by** a model that recreated public reports with real processes.

**How it showed.** A policy gave forward, left and turn, and asked for no turn. The robot turned 86°. `--check` and status said nothing.

**Cause.** `output.columns` defaulted to `[0, 1]`, however wide the output was.

**Fix.** The default holds only for two columns. Any wider reply fails until the config names its two. A key for the width
would also catch a model that grows under a config that names `[0, 1]`. But it would refuse every sound config of 0.4.0 for a padded
output, such as pi0's 32 columns, whose owner has already chosen.

**Test.** `test_a_sideways_speed_does_not_drive_as_a_turn`, `Output.MoreThanTwoColumnsNeedTheConfigToChoose`.

**Cost.** None.
