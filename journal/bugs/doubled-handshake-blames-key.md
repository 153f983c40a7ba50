# Doubled packets make a relay say that a sound key is wrong

**Found by** a model running fleets under jitter and doubling. A relay warned that a robot's key did not match, and
counted a refused handshake, while it steered that robot.

**Cause.** A late copy of a finished handshake's hello began another. The copy of its proof then failed.

**Fix.** A relay remembers the nonces of its last 1,024 finished handshakes, and drops their hellos.

**Test.** `Links.AWholeHandshakeThatComesAgainIsNotTakenForAWrongKey`.

**Cost.** About 200 kB in a relay.
