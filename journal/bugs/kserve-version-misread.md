# An unreadable KServe version drove, and was logged as JSON

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** A list, a map or `true` was taken as its JSON text, so even a list that repeated one name matched no
pin.

**Cause.** Only openpi's versions were checked.

**Fix.** The same rule holds for KServe.

**Test.** `KserveFormat.AVersionIsOneTextOrNumberOrTheReplyFails`.

**Cost.** None.
