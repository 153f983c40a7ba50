# A robot with short boots never noticed damage in its archive

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** 64 bytes of an archived segment were spoiled. Four boots later the archive had no sound copy.

**Cause.** The check came before the first call had learnt which segments the archive holds, so it had nothing to check.

**Fix.** The check follows the copying, and stays due until it has been made.

**Test.** `Archiving.ChecksCopiesInTheFirstCallOfABoot`.

**Cost.** Both ends read up to five segments at each start.
