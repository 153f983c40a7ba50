# `--reserved-slots 010` reserved eight

Area: keys. Status: fixed.

**Found by** a model testing keys.

**How it showed.** The command took a padded number for octal.

**Cause.** The option parser guesses the base.

**Fix.** Leading zeros are dropped first.

**Test.** `test_a_padded_number_of_slots_is_decimal`.
