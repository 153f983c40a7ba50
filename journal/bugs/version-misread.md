# Some reported versions were logged as another

Area: models. Status: fixed.

**Found by** a model testing servers and models. A NumPy string array was logged as the config's version, and a 19-digit
integer lost its last digits.

**Cause.** Values of an unknown type were dropped in silence, and integers became doubles.

**Fix.** String arrays are read, and integers kept whole. A `model_version` that is there but is not one text or number
fails the reply.

**Test.** `Openpi.AVersionIsReadWholeOrTheReplyFails`.

**Cost.** None.
