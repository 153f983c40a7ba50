# On a busy server, each frame waited for its connection

Area: models. Status: fixed.

**Found by** a model attacking these fixes. A model with no echo, 30 ms away, drove a third of the metres of 0.3.0. It
was never released.

**Cause.** The next connection was made only after the call, when the next frame was there already.

**Fix.** It is made while the call runs, and the old one is closed beside the next call. If the model allows no second
connection, it is made afterwards as before.

**Test.** `Openpi.TheNextConnectionIsMadeWhileTheModelWorks`.

**Cost.** Two short-lived threads for each such call.
