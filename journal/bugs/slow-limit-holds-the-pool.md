# Robots that could not soon make a metre kept a short pool

Area: pacing. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** On a pool that held one turn, a robot waited 56 s beside one that was limited to
0.02 m/s. Another stood for 66 s beside two that the model told to stay.

**Cause.** Every turn was owed a whole metre. A robot that fell short then went first again.

**Fix.** A turn is owed no more than its robot may drive in 7 s. It is owed nothing while the last
three plans ask for no motion. A slow robot still has no share until it first drives: without that,
11 robots that no plan suited cost the others 27% on the search's `late-robots` seed 15.

**Test.** The two `SlowTurns` tests, whose robots stood for 53 and 57 s.

**Plans that only turn on the spot, or creep under no limit,** did the same. Their robot is now owed no metre once they have lasted
as long as a whole turn round would take. The test is `SlowTurns.NorDoesOneThatIsOnlyToldTo`.
