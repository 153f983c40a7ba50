# The cost of a relay

The targets for one core were 400 robots sending every frame (aim 1,000) and 1,250 paced (aim 2,500),
with 2 ms in the relay at p99 (aim 0.5). The first two are met by a lone relay at expiry 500, and
their aims are not. The time is met with 400 robots, and missed by a tenth with 1,250: 2.2 ms, in a
range of 1.2 to 3.5. With standbys, or at expiry 1,500, 1,250 robots are too many. The table is in
docs/relay-cost.md.

## Where the time goes

`perf` on a paced relay with 1,250 robots, on a busy machine:

| | share |
| --- | --- |
| kernel, mostly `sendmsg` and its delivery on loopback | 38% |
| OpenSSL | 27% |
| Leash: finding a link's state | 11% |
| Leash: pacing, every 25 ms | 6% |
| Leash: the rest | 10% |
| libc (copying bytes: 2%) and protobuf | 7% |

The profile is flat. The largest single function is one hash look-up, at 4%, which points to cache
misses: each of about 19,000 small messages a second touches a different session. The pacing pass
walks every robot and takes about 1 ms, which is the likely floor of the p99.

## What was tried

Three runs of each, alternately, with 400 robots sending every frame and with 1,250 paced.

| change | result | kept |
| --- | --- | --- |
| plans and heartbeats overtake frames | cameras in step: answers' p99 fell from 17–22 ms to 1.8–2.2; frames' p99 rose from 24–27 ms to 35–47 | yes |
| sessions share OpenSSL's buffers, to keep them in the cache | measured together with the above: 139 MB became 116, but CPU rose from 47% to 53%, and from 57% to 63% | no; it was also unsafe (transport.md) |
| huge pages for the heap | CPU within the spread; up to 30% more memory | no |
| one pointer fewer to a link, and no look-up for a reply | their share of the profile fell from 3.7% to 2.5%; too small to see in the total | yes |

Segmented sends and batched, joined receives were there from the start. Frames that come packet by
packet cost 60% of a core in place of 50%.

Not built:

- **Fewer copies.** A frame is copied five times, and all of that is 2% of the profile.
- **A second socket for urgent packets**, steered by length. A heartbeat could then overtake more
  than the 64 packets that DTLS allows, and large frames would be lost.
- **Dropping unwanted frames before decrypting them.** It would help only `uplink = "all"`, which
  exists for comparison.
- **Our own record layer** in place of OpenSSL's. No speed is worth that risk.

What is left to gain is in sending fewer heartbeats and offers, which trades against failover time,
and in pacing a slice of the robots at a time.

## Mistakes in measuring

- The load's threads slept, and the relay paid about a fifth of its time for waking them. They now
  spin. Then they shared the relay's CPU, and answers' p99 was 1.5 to 7 ms. The relay now has its own.
- A frame's time included its wait for a slot, which put p99 at 8 to 18 ms.
- The runs warm up for only 6 s. The handshakes of a cold start can trip the relay's overload
  control, which lets go slowly, so the rows near the limit may understate a settled relay.
- HAProxy with TLS has no fair figure yet. Its one full run here was on a busy machine and drove only
  195 m, which made its cost look like 475 ms a metre. The docs compare with HAProxy without TLS,
  which can only favour it.

## Still wrong

Overload is handled by shedding frames and sending robots elsewhere. A lone relay with three times
too many robots has nowhere to send them, and their heartbeats alone fill it. Slowing the heartbeats
of robots that were turned away would help.
