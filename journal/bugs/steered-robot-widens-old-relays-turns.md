# A steered robot widened any turn that its relay passed on

Area: models. Status: fixed.

**Found by** a model reading the manual.

**How it showed.** Behind a relay of 0.4.0, a plan for a radius of 0.5 m was driven at 2 m.

**Cause.** Only the relay judged whether a turn could be taken.

**Fix.** The robot applies the same rule to each step that a lease reaches, and refuses the plan. It costs nothing behind a newer relay.

**Test.** `SteeredRobot.RefusesATurnThatIsFarTooTight`.
