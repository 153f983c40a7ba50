# A silent name server froze a watcher on its last verdict

Area: status. Status: fixed.

**Found by** a model testing status and alerts.

**How it showed.** `/status.json` said `well` for 30 s after the only server had died.

**Cause.** Each round resolved each relay's name in turn, outside its patience. It also asked only one address of a
name.

**Fix.** The client uses `io::Names`, and asks all of a name's addresses at once. Only the first round waits for
lookups.

**Test.** `Http.ANamesLiveAddressIsAskedWhileItsNameServerIsSilent`.

**Cost.** A relay that serves HTTP on two addresses of one name is asked on both.
