# Two radios under one link

Area: networks. Status: current.

A robot with Wi-Fi and 5G sent everything by the interface that its routes preferred. With real processes, a first interface that
went silent for 8 s left the robot without a plan for 8.7 s.

## Options

| option | verdict |
| --- | --- |
| List each relay's address on both networks | It worked already, after 1.7 s and with a new epoch. |
| Move the one session to another interface after 100 ms of silence | In an earlier prototype it won back the metres at expiry 1,500, and saved no stops at 500. It also needs frequent heartbeats. |
| One session on both | DTLS drops what the quicker radio overtakes by 64 packets. With 100 kB frames the prototype drove 7.8 m per server-second, and 8.9 without that limit. |
| Everything on both | It filled 5G in the prototype: 7.7 to 9.1, against 9.0 to 9.6 on Wi-Fi alone. |
| Choose by heartbeats | They are marked, so they pass the queue that frames wait in. In the prototype a crowded site rose only from 5.5 to 6.0, and to 9.3 when frames took the quicker path. |
| **A session for each interface, small messages on all, and each frame timed** | Built. |

The logic is `wire::Bundles`, beneath `wire::Network`. Nodes see one link, so the guard's tie between an epoch and a link did not change.
The simulator and the sockets each give it bare sessions.

- **Joining.** A relay lets a new session replace the node's old one. So a session whose first datagram is a probe with the link's
  token joins it, if the key has the same name. It spends the link's budget of packets. The handshake says whether the relay knows
  probes, since a second session would end the first at a relay of 0.4.0.
- **Timing.** A small probe goes with each frame, and the relay answers once enough of the frame has come in that session. A probe that
  was answered at once would not do: a busy relay lets short packets pass the pieces of frames.
- **Failing over** needs no heartbeat. The frame that is overdue goes again by the other radio.

## Figures

With real processes in network namespaces, on a busy machine, the first interface went silent 6 times under 24 kB frames. The frame
that met the silence got its plan 11 to 15 ms later than usual, on IPv4 and IPv6. Those links have no delay: a real radio adds its round
trip and jitter. With a relay of 0.4.0 the gap between plans grew by 0.9 s.

Simulated: 400 robots for 30 s, means of seeds 71 and 72, with grants and booked air.

| scenario | radios | metres | stops in 100 m | jolts a metre | longest wait, s | moves between relays | 5G's air |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `two-paths` | Wi-Fi | 10,763 | 3.4 | 0.11 | 6.5 | 518 | |
| | both | 11,311 | 0.7 | 0.07 | 4.3 | 0 | 7% |
| `batching-38` | Wi-Fi | 9,916 | 11.6 | 1.13 | 15.5 | 44 | |
| | both | 10,709 | 3.9 | 1.69 | 6.6 | 56 | 28% |

The roofline of `two-paths` is a private link's fresh share of 0.98, and both radios reach 0.979.

A robot with one interface pays only for the [trial of marks](hostile-middles.md).

## Copies by the clock

A copy of one frame in 16 made eight hours on a 350 ms model cost the modem 1.1 GB, where the manual allows 0.5. Small messages are nearly 0.4 of that, so copies may take
one frame in 8 s at most. A later interface now gets one every 15 s. An earlier one still gets one in 16, so that frames soon return to it.
Copying more often while the modem is nearly the quicker would break the allowance at just such sites. Simulated for 30 s, in means of seeds 811 to 813:

| scenario | copies | metres | stops in 100 m |
| --- | --- | --- | --- |
| `two-paths` | one in 16 | 11,302 | 0.86 |
| | every 15 s | 11,299 | 0.94 |
| `batching-38`, with both radios | one in 16 | 10,870 | 3.4 |
| | every 15 s | 10,794 | 3.6 |

The last two differ by less than their seeds do. With real processes on a 350 ms model, 30 s of the modem now come to 0.41 GB for eight hours.

## What is left

- A robot names one cell, so its relay books Wi-Fi air for frames that go by 5G.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Two radios

The robot keeps a DTLS session on each interface. Its relay sees one link, so a change of radio needs no handshake and no new epoch.

| what | goes by |
| --- | --- |
| heartbeats, plans and other messages of one packet | every interface. The first copy counts. |
| a frame | the first interface, unless a later one has lately delivered frames a quarter sooner |
| a frame that has not arrived in its usual time, plus 10 ms and its jitter | the next best interface too. Frames stay there until a copy gets through the first. |
| one frame in 16 | the idle interfaces too, to time them. One that is listed after the interface in use gets a copy only every 15 s |
