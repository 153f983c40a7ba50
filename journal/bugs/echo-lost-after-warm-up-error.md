# One passing error in a warm-up turned the echo off

Area: models. Status: fixed.

**Found by** a model testing servers and models. Swapped replies then drove 500 ticks, with nothing logged.

**Cause.** Any error was taken for a refusal of the id.

**Fix.** The id is dropped only if it is refused three times, around a call without it that succeeds. What a version has
once echoed, on any connection, stays required.

**Test.** `Openpi.APassingErrorInTheWarmUpLeavesTheEchoOn` and `AVersionThatOnceEchoedMustGoOnDoingSo`.

**Cost.** Two more warm-up calls for a model that refuses the id.
