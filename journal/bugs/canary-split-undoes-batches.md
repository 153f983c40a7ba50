# A canary behind one URL kept batches from being proved

Area: batches. Status: fixed.

**Found by** a model trying public bug reports. With a tenth of the replies from version 2, the fleet fell from 3.0 to
1.4 m/s.

**Cause.** Each change of version restarted the proof, and the relay's record of the server.

**Fix.** Each of the last four versions keeps its proof, and the server follows a new one only on its second reply in a
row.

**Test.** `Batches.GoOnWhileACanaryAnswersSomeCalls`.

**Cost.** A batch that the other version answers drives nobody, since its known row shows nothing.
