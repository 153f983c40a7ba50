# Large messages in parts

Area: networks. Status: current, but its rule for frames is replaced by [one-path.md](one-path.md).

Every message left as one burst. That is the quickest way over a good link, and at expiry 500 each millisecond costs
1 to 2% of the metres. But a burst that is longer than a queue loses its end every time, one that is slow holds up
heartbeats, and DTLS drops one that 64 marked heartbeats have overtaken.

| option | verdict |
| --- | --- |
| Pace by a timer, at a stated rate | No rate suits both 1 and 1,000 Mbit/s, and it would be a setting. |
| Cut only goals into parts | Frames and requests have the same faults. |
| Acknowledge every piece, always | It adds a packet for every few to a relay's load, and a round trip to each loss that parity now covers. |
| A gap that doubles after each lost frame | It bounds the load, but a frame that is too long for a queue still never arrives. |
| **Bursts while the path bears them, otherwise parts** | A good link sends the same packets as before. |

These were weighed and not built, but for the last. A node says that it takes parts by adding `Intake` to its echoes or
offers, so nodes of 0.3.0 are sent none.

## The rules

- **Trust.** A robot may burst 32 datagrams at first, which no heartbeat can overtake by 64. Parts that all left at
  once and queued for under 50 ms raise that to their number. A burst that lost its last three pieces or half of them ends
  all bursts for 0.25 s, or for 10 s if another did lately. Three lost frames in a row end them until
  parts pass. A robot's next relay starts with the trust of its last.
- **The window** starts at 32 parts, and doubles each round trip while parts queue for under 25 ms. Delay shrinks it only
  to 32, or another sender's queue would starve it.
- **Pace.** Three parts lost in a row, or up to eight on a lossy radio, count as an overflow too. While that stands, a window is
  spread over its round trip. Each part that is lost narrows it by one, down to 4, and eight that arrive widen it by one.
  What was done for parts that turn out only to have been overtaken is undone.
- **Loss.** A part is lost once a later one has arrived and its own time has passed. If no receipt comes, one part goes
  again, at gaps that double up to 200 ms. A path that stays silent is sent four parts a message, and gets its window
  back when it answers.
- **Frames.** The robot holds a frame back while its last is unanswered and either has not had twice its usual time to
  pass, or a heartbeat behind it is 40 ms late at every relay. A silent primary alone holds nothing back, since the next
  relay needs that frame. If none has arrived at any relay for 0.25 s, their gaps double, up to 0.4 s.

## Costs

In the simulator, whose links have no rate, `empty`, `failover` and `half-cut-relay` drove the same metres. `lossy`,
`bad-wifi`, `lossy-relay`, `slow-relay`, `relay-outage` and `real-board` stayed within 0.5%.

A robot's first two frames of over 37 kB, and each goal image, take up to four round trips more. A goal's parts carry no
parity, so each loss costs it a round trip. A short queue that paced parts fill loses up to one in nine of them.

## Pacing

A window that left at once got only a queue's worth across in each round trip. The options were tried on drawn links of 2
to 100 Mbit/s, with queues from 10 packets, up to 5% loss, up to 50 ms of round trip, and one to eight robots. A link is bad if
robots make under 0.8 m/s on it, are slow to recover from a dip, or change relays over twice. Of 49 hard links:

| step | bad | mean m/s |
| --- | --- | --- |
| before | 42 | 0.40 |
| pacing, and parity in parts | 24 | 0.83 |
| and a part is not lost before the usual round trip has passed | 15 | 0.89 |
| and the second overflow means 10 s, not the fourth; trust moves with the robot; overtaken parts are forgiven | 10 | 0.91 |

Of 600 links, half of them new, 87 were bad before and about 33 are. Tried and dropped:

- **No growth once parts queue for 5 ms.** Random loss then wore the window down: 22 bad against 15.
- **Doubling the window after a calm spell.** It overshoots each time: 22 against 14 after 0.5 s, and 15 after 2 s.
- **Keeping a stuck frame until the path answers.** It ended no jam, and robots came back later from dips.

## What is left

Nearly all links that are still bad are [shared radios that are over half full](bugs/crowded-radio-slows-robots.md).

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Frames and goal images

A frame leaves as one burst if its path has borne bursts of that size. A robot's link is trusted with 37 kB at first,
and a server's with anything. Larger frames, goal images, and all frames for up to 10 s after a queue has cut one short, go
in parts. So do a server's requests once one has taken 50 ms to cross. The far end acknowledges those, only a window's worth is under way, and only lost parts go again. Where a
queue has overflowed, they are spread out to the path's rate. Heartbeats pass between them. See [the design](parts.md).

| when | the robot |
| --- | --- |
| its last frame is still crossing a slow link | sends no other |
| at the rate of its last frames, no plan for this one could be back within `accept_within_ms` | does not send it, but tries one every 0.4 s |
| no frame has arrived at any relay for 0.25 s | doubles the gaps between them, up to 0.4 s |
| no part of a frame has arrived for 0.4 s | gives it up for a newer one |
| heartbeats pass, and for 1.2 s no whole frame does, and under half of the parts | starts the [race of frames](../docs/networks.md#how-a-robot-chooses-its-relay), and moves if its standby wins. Status and its log name the path, as `frames_lost` |

A relay starts no call on a server whose link is 50 ms behind. A link needs room for the frames that the robot needs, and each must cross it in time: 80 kB take 136 ms at 5 Mbit/s.
