# An exported key won over `--key`, and held the wrong site

Area: orders. Status: fixed.

**Found by** following the manual at two sites.

**How it showed.** With `LEASH_KEY` and `LEASH_RELAY` exported for one site, `leash order hold --key OTHER` held the exported site, and exited with 0.

**Cause.** All verbs parsed into one struct. CLI11 reads the environment for the verbs that were not typed too, and their values overwrote the flags.
A second way led to the same end: an exported key that holds its sites' addresses made the command ignore a typed `--relay`.

**Fix.** Each verb has its own flags. A typed `--relay` that an exported key does not hold is refused. No other command reads these variables.

**Test.** `tests/real/orders/test_flags.py`.
