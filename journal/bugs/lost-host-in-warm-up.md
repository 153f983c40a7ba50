# A model's computer that died in a warm-up cost two minutes

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** The robot stood for 120 s after the model was back.

**Cause.** The server only waited to read, so TCP never learned that its peer had gone.

**Fix.** A silent connection is probed each second. The robot now drives after 4 s, of which 3 are the model's
compiling.

**Test.** `Connection.ProbesEachSecondForAComputerThatHasStartedAgain`.

**Cost.** A cut of 10 s ends a warm-up, which is then made again.
