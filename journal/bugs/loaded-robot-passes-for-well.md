# A loaded robot took 0.53 s to stop, and Leash said that all was well

Area: bases. Status: fixed.

**Found by** a model that drove an 80 kg body with weak motors in a physics engine.

**How it showed.** In 24 holds from nearly top speed, the body rolled 25 cm in 0.53 s. Its encoders showed that, and Leash was given them.

**Cause.** The check of odometry compares distances, and allows for 200 ms of lag. Such a stop covers what a sound one does with 140 ms of lag.

**Fix.** [Each stop is timed](../timed-stops.md), and the length of its fall is judged apart from its lateness.

**Test.** `TimedStops.ALoadedBaseThatTakes530MsHaltsInItsFirstStop`, and `tests/real/stops`.
