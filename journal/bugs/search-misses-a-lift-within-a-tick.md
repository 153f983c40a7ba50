# The search said that a hold was ignored, after it had been lifted

Area: lab. Status: fixed.

In seed 41001848 of `orders`, a hold lasted 13 ms. A robot got its lift 53 µs into a tick, and gave that tick's command at 80 µs. The judge took every
record of a tick to follow its command. A lift now counts for its own tick too, but only if the operator had begun it by then.
`OrderJudge.ALiftCountsForItsOwnTickOnlyOnceTheOperatorHasBegunIt` refuses a plan that drives 1 µs before that, or a tick sooner.
