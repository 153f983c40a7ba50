# Doubled packets make a relay say that a sound key is wrong

Area: keys. Status: fixed.

**Found by** a model running fleets under jitter and doubling. A relay warned that a robot's key did not match, and
counted a refused handshake, while it steered that robot.

**Cause.** A late copy of a finished handshake's hello began another. The copy of its proof then failed.

**Fix.** A relay remembers the nonces of its last 1,024 finished handshakes, and drops their hellos.

An overloaded relay said the same of sound robots. The likely cause is a late greeting, which the robot takes for that of its next
attempt. Such a proof and one under a wrong key fail alike, so the relay now says that the handshake failed, and names both causes.
It speaks of a refused key only if the keyring refuses it.

**Test.** `Links.AWholeHandshakeThatComesAgainIsNotTakenForAWrongKey`.

**Cost.** About 200 kB in a relay.
