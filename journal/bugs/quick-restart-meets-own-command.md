# A keeper turned away the first zero of a robot that restarted at once

Area: bases. Status: fixed.

**Found by** `leash sim --search`, on seeds 52179 and 52213, once it drew keepers.

**How it showed.** A standing robot was killed, and was back within a few milliseconds. Its first command was discarded, and counted as a missed tick.

**Cause.** The last boot's zero was still valid, so the keeper took the new boot for a second program. The wheels stood, so the new boot saw no reason to wait.

**Fix.** If the keeper's first report shows an earlier command, the base counts as at rest only once that command must have lapsed.

**Test.** `KeeperLink.AProgramThatRestartsAtOnceSeesNoRestUntilItsLastCommandHasLapsed`.
