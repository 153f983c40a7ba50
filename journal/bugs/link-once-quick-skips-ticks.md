# A link whose delay varies by over 2.5 ms loses a tick in a full stop (open)

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A link took 2.7 ms, and now and then 0.1. Each step of a brake from 1 m/s ran 1.7 ms later than the last, and
the twelfth missed its tick. The first quick command in a minute also came 2.6 ms too soon.

**Cause.** Any next command may be the quick one, so the loop must allow for that in every step, and the full brake has no slack
to win it back. Before the first quick one, it cannot know of it.

**Tried.** [The same limit](handed-on-commands-skip-ticks.md) was worked out for an even spread. The mend left to try is
slack in the brake, which changes P3 and the log's definition of a brake. The promises state what they assume of a link.
