# On a plain TCP socket half the commands came too late, and the log confirmed them all

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** The log confirmed 432 moving commands, and the controller could take 231.

**Cause.** Under Nagle's rule, each command waited for the last one's delayed acknowledgement.

**Fix.** Leash sets `TCP_NODELAY`, and a command that TCP has not sent by the next tick is logged as missed.

**Test.** `Descriptor.TcpSendsEachCommandAtOnceOrCountsItAsLost`.
