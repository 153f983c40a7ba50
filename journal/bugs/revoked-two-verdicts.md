# Status and a watcher disagreed about revoked robots

Area: keys. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** Three of four robots were revoked. The relay said well, and a watcher said fault.

**Cause:** A node whose link the relay ended left its list at once, which was taken for a move to another
relay.

**Fix:** A robot or server whose link was ended stays listed for as long as a silent one, and is then missed
in the same way.

**Test:** `Departures.ARevokedNodeIsListedForAsLongAsASilentOne`.

**Cost:** None.
