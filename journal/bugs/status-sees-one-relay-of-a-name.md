# Given one name for all relays, status took only the first to answer

Area: status. Status: fixed.

**Found by** a model reviewing these fixes.

**How it showed.** With two relays apart and a robot halted, 12 of 20 verdicts were well.

**Cause.** The client raced a name's addresses, and closed the others at the first reply.

**Fix.** Every reply is kept, and the poller merges them by process. A robot's timeline still comes from
only one relay of such a name.

**Test.** `Http.EveryAddressOfANameIsHeard`.

**Cost.** An address that drops packets makes each round last 700 ms, as a silent relay does.
