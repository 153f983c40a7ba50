# Three old faults of relays and links that no longer show

Area: relay choice. Status: fixed.

The journal recorded each on earlier code, with no retest. A model tried them again.

| fault | how it was tried | result |
| --- | --- | --- |
| With 32 relays and one server, a robot spent 7 to 10 s on a relay with no server. | `leash sim`, eight robots, four seeds: a cold start, and the steering relay killed every 6 s. One run with robots that start later. | The longest wait for a metre was 4.6 s from cold, and 1.7 s under the kills. Late robots had a plan within 2.1 s. [Cells](../cells.md) put robots and servers in one place. |
| A half-cut relay drew robots back after 32 s. | `leash sim`, 100 robots, the steering relay cut from 90% of the servers for 90 s. | Each robot moved once. The longest wait was 17.5 s, and 17.0 with that relay dead. |
| Frames over 87 kB were lost when a heartbeat overtook them. | Real processes, 300 kB frames, 2 and 10 ms of jitter. | Release 0.3.0 stands. This one makes 1.00 m/s, in [parts](../parts.md): `Frames.*/Wmm`, `Frames.*/AReorderingLink`. |
