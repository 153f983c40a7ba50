# A board that restarted at once lost its first tick on a keeper

Area: bases. Status: fixed.

**Found by** the outside check's drawn stalls. A robot at rest was killed, and started again 20 ms later. The keeper turned its first command away, with no stall to excuse that.

**Cause.** A keeper takes no other board's command while the last is valid. The new program dated that command by the first report that it read, which had waited in the line.

**Fix.** It dates the command by the last of the reports that the line held at its start.

**Test.** `KeeperLink.AnOldReportInTheLineDoesNotHideTheLastProgramsCommand`.
