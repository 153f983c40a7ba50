# A handshake under way survived `retire`

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A relay's dial began before the reload and ended after it. The link came up under the retired
secret, and stayed.

**Cause.** A reload checked only links that were up, and a dial's key was chosen when it began.

**Fix.** One test, `may_live`, is applied at a reload and to each session as it comes up. One that fails is dialled
again.

**Test.** `Keys.AHandshakeUnderWayDoesNotOutliveItsSecret`.

**Cost.** None.
