# Large messages in parts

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
  all bursts for 0.25 s, and four times as long at each repeat, up to 10 s. Three lost frames in a row end them until
  parts pass. A robot's next relay starts with the trust of its last.
- **The window** starts at 32 parts, and doubles each round trip while parts queue for under 25 ms. Three parts lost in
  a row, or up to eight on a lossy radio, halve it, down to 4. Single losses do not, so a lossy radio keeps its rate. Delay shrinks it only to 32, or
  another sender's queue would starve it. If such a run turns out only to have been overtaken, the halving is undone.
  Without that, 10 ms of jitter kept 100 kB frames in small windows for good.
- **Loss.** A part is lost once a later one has arrived and its own time has passed. If no receipt comes, one part goes
  again, at gaps that double up to 200 ms. A path that stays silent is sent four parts a message, and gets its window
  back when it answers.
- **Frames.** The robot holds a frame back while its last is unanswered and either has not had twice its usual time to
  pass, or a heartbeat behind it is 40 ms late at every relay. A silent primary alone holds nothing back, since the next
  relay needs that frame.

## Costs

In the simulator, whose links have no rate, `empty`, `failover` and `half-cut-relay` drove the same metres. `lossy`,
`bad-wifi`, `lossy-relay`, `slow-relay`, `relay-outage` and `real-board` stayed within 0.5%.

A robot's first two frames of over 37 kB, and each goal image, take up to four round trips more. Parts carry no parity,
so each loss costs a round trip.

## What is left

A window leaves at once, so only a queue's worth of parts crosses in each round trip. Behind a queue of 20 packets on a
50 ms path, a 250 kB frame arrives too late to use. Spreading a window over its round trip should mend that, and was not
tried. Of 300 drawn links, with frames of up to 500 kB, about 45 were slow or slow to recover. Most had such a path,
and the rest long delay with loss, or eight robots on one slow radio.
