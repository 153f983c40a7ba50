# One Path for each link

Area: networks. Status: current.

Nine types each knew a part of a path, and two controllers were stacked: `Uplink` limited frames, and `Courier` limited parts.
`Uplink` judged queues by heartbeats, which have since become rare, and which pass the queues that frames wait in.

Now `wire::Path` holds the round trip, the least round trip, the loss, and the rate at which frames were delivered. Grants bound the
number of frames. `FrameSender` adds that a frame goes only if its plan could be back in time, and still doubles the gaps between frames
that get no answer, since a relay of 0.4.0 asks for them all. `FrameLosses` only judges. `Courier` resends, and `SendWindow` is its controller.

`Courier` keeps a round trip of its own. Its parts wait in queues that heartbeats pass, and relays plan by the heartbeats' round trip.

Removing `Uplink`'s control changed no metres. Runs of 30 s:

| scenario | before | after |
| --- | --- | --- |
| `batching`, 2 seeds | 6,074 | 6,074 |
| `failover`, 2 seeds | 2,596 | 2,596 |
| `radio/everyday`, 6 seeds from 1,207 to 1,287 | 1,249 | 1,243 |
