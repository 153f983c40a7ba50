# A server loses rows of a batch, or starts without them

Area: batches. Status: fixed.

**Found by** a model testing the wire. With packets that came singly, a quarter of requests were thrown away. Behind a
100 Mbit/s link, batches of 50 kB frames never formed.

**Cause.** A request's short last piece overtook the full ones, so every row was unfinished at once, and a link kept
only three. And a call started 3 ms after its last whole row, though the next was arriving.

**Fix.** A link's unfinished messages are bounded by size, and not by number. Each piece puts the call's start off,
until a later call's row has come.

**Test.** `Channels.EveryRowOfABatchArrivesThoughTheirEndsComeFirst`, `Over/Batches.*`.

**Cost.** A call whose last row lost a piece waits a round trip longer.
