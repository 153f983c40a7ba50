# Reloading every key at once halved a fleet's speed for a second

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** As the title says; there was no script.

**Cause.** Each node ended a link in the instant of its reload, so the whole pool left its relays together.

**Fix.** Each node begins at its own moment in the first 6 s, by a hash of its name.

**Test.** `Keys.NodesWhoseKeysChangeAtOnceDoNotRenewTheirLinksAtOnce`.

**Cost.** Links leave an old key up to 6 s later, still within 30 s.
