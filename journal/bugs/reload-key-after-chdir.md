# reload_key() failed after a change of directory

Area: keys. Status: fixed.

**Found by** models testing the robot library and the operator's tools.

**How it showed.** With a relative config path and `chdir("/")`, the key could not be found.

**Cause.** The key's path was kept relative.

**Fix.** It is made absolute when the config is read.

**Test.** `ConfigTest.ANodeFindsItsKeyAgainFromAnotherDirectory`.

**Cost.** None.
