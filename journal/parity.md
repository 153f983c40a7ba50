# Parity against none

Area: networks. Status: current.

A 24 kB frame is 18 packets, and nothing late is worth resending. At 2% loss 30% of frames lose a
packet. At expiry 500 a lost frame breaks the chain of leases, and the robot brakes.

Each variant changed only `wire::parity_needed`. The runs are `leash sim`, 400 robots and 200
servers for 60 s, and each cell is the mean of seeds 11 and 12: metres, then megabytes sent by all
robots. No run broke a promise.

| parity packets for each frame | no loss | 2% loss | 5% loss | real-board.toml (0.5%) |
| --- | --- | --- | --- | --- |
| none | 2,594; 1,017 | 1,638; 1,471 | 654; 1,949 | 21,503; 1,422 |
| always 1 | 2,594; 1,108 | 2,441; 1,178 | 1,812; 1,495 | 21,520; 1,428 |
| always 4 | 2,594; 1,269 | 2,590; 1,271 | 2,556; 1,280 | 21,532; 1,624 |
| by measured loss, for 3% of frames lost | 2,594; 1,017 | 2,573; 1,182 | 2,534; 1,269 | 21,503; 1,426 |
| **by measured loss, for 0.3%** | 2,594; 1,017 | 2,581; 1,223 | 2,566; 1,330 | 21,507; 1,462 |
| by measured loss, for 0.03% | 2,594; 1,017 | 2,589; 1,272 | 2,562; 1,398 | 21,520; 1,501 |

At 2% loss the chosen rule keeps 99.5% of the metres, and no parity keeps 63%.

- Always sending 4 drives as far, but costs a clean radio 25% more bytes, and is too few for a larger
  frame. Sizing by measured loss costs a clean radio nothing.
- The three targets are within the two seeds' spread (about 1%) of each other. The middle one stays.
- On a lossy link parity even saves bytes. Without it robots send more, because the
  relay asks for a new frame after each lost one.
- real-board.toml gains nothing. At expiry 1,500 the next frame comes long before the
  lease ends. Stops per 100 m were 7.7 with parity and without.

The simulator loses packets independently. Real radios lose them in runs, and parity mends only runs
no longer than itself. Gaps of more than 8 packets are therefore left out of the measured loss, so a
roaming gap does not turn parity up. No real radio was measured.
