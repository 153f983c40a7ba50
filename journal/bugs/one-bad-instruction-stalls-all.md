# One robot's bad instruction cost the others two thirds of their metres

Area: blame. Status: fixed.

**Found by** a model testing servers and models. The model raised an exception on it, and closed that connection with no
message.

**Cause.** That counted as a lost model, which restarted the proof, and was never put down to a frame.

**Fix.** Close codes 1011 and 1009, and a KServe body that cannot be read, are errors like any other, so the batch is
halved and the frame found. A robot whose lone call took a connection down goes alone next. A lost model needs one
retest, and no new proof.

**Test.** `Openpi.AnExceptionWithNoWordCostsOnlyItsOwnCall` and `Batches.WaitForARetestAfterTheModelWasLost`.

**Cost.** None.
