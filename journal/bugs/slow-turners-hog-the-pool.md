# Robots that only turn, and slowly, keep a short pool from the others

Area: pacing. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** Beside two robots with `max_turn_rate = 0.4` whose plans only turned, others stood for 65 s, where `max_wait_s` was 15.

**Cause.** A robot counts as dawdling only after a whole circle's time within one turn. A slow robot's turn is cut short sooner, and it keeps its place.

**Fix.** Half of the time for which a turn waits for its metre also counts as dawdling. A robot that needs longer to turn round does so over several turns.

**Test.** `SlowTurns.NorDoOnesThatWouldTakeLongerThanATurnToTurnRound`, whose last robot stood for 57 s.
