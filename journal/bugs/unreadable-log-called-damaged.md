# A lack of permission was called damage

Area: logs. Status: fixed.

**Found by** a model testing the logs. For a user outside the log's group, `verify` said DAMAGED, and the audit that P5 was broken.

**Cause.** Any error in opening a segment counted as damage.

**Fix.** `open_log` refuses a folder with a file that the user may not read, and names the mend.

**Test.** `Folders.FilesThatThisUserMayNotReadAreNoDamage`.
