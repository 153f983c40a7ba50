# Raw cameras

Area: cameras. Status: current.

## The problem

Leash took only JPEGs. A simulator or a V4L2 camera gives pixels, so each user encoded every frame, though a robot that takes turns sends about one in
fifteen. On ROS that needed a further node. And only the robot knows when its radio is short.

## Where to encode

| option | verdict |
| --- | --- |
| in `add_frame`, on the caller's thread | The caller cannot know whether the frame is asked for: the grant lives on the control thread, and a frame of several cameras is complete only later. |
| on a thread of its own | It adds two hand-overs to each frame's age, and the grant may have changed meanwhile. |
| **on the control thread, once the frame is known to be asked for** | Chosen. A plan that arrives meanwhile waits 1.4 ms at most here. That wait was not measured on a small ARM board. |

`add_frame` only copies. The relay books air by the size of frames, so the first frame at each quality is encoded even if nobody asked for it.

Clips pull the other way: 20 s of raw 720p is 830 MB. So the clips' thread encodes the frames that were not sent, and a robot with clips pays for every frame.
Scaling each frame at once, and encoding only at an incident, would save 1.1 ms. But 20 s of 640 by 360 at 15 Hz are 104 MB as YUV, where `clip_memory_mb` is 32, and the encoding would come in one burst.
Leaving frames out would break the promise that a clip has every frame.

## Steps, for 720p RGB to 640 by 360

Each is processor time with cold caches, on a machine with a load of 60 on 32 cores.

| step | ms |
| --- | --- |
| copy of 2.8 MB | 0.54 |
| look for a frozen picture | 0.11 |
| widen to four bytes a pixel, and then halve | 0.70 + 0.46 |
| the same, in strips of 16 rows that stay in the cache | about 0.45 |
| libjpeg-turbo, 59 kB | 1.0 to 1.3 |

The floor is one copy, one read and the encoder: about 2 ms, and the whole robot measures 2.3. A scalar loop over numpy's strides added 1.3 ms. libyuv's
shuffles for the three usual views add 0.5.

ROS first measured 4.6 ms. The strips made that 3.8, and taking the buffer out of DDS's sample 3.6. We guessed that page faults were the rest, but raising glibc's trim threshold gained only 0.1 ms.
Half of the time is the kernel's and Cyclone's own three copies. Reading the serialized sample would save one, and needs Cyclone's inner headers, which the bridge avoids.
A profile of the whole bridge gives 42% to the receiving thread, 21% to libjpeg and 9% to libyuv. We reckoned from that profile that saving one copy would not reach 3 ms. It about does.

A frame is copied three times: by the kernel out of each packet, by Cyclone into one message, and by Cyclone into the sample. Each takes 0.5 ms.
[Reading the message in place](paths/ros-images-in-place.patch) ends the third. Alternated on a busy machine, a frame cost 3.41, 3.50 and 3.55 ms before, and 3.00, 2.97 and 2.68 after. Two other runs gave 3.06 and 3.13.
It is left out. It calls `ddsi_serdata_unref` and depends on Cyclone's table of operations, and the bridge [keeps out of Cyclone's insides](ros-orders-by-name.md#cyclones-insides), since we cannot try the builds that robots run.

## Frozen pictures

Running the JPEG filter on the encoded frames would have been no work. But it sees only frames that are asked for, and a frozen picture gives new bytes at each new
quality, which would have driven a robot once for each step down. So raw pictures are compared by rows of pixels, before any encoding.

## Quality

It falls only if the operator sets `least_quality`, since Leash cannot know what a model tolerates. The relay says in each echo whether the robot's cell is rationed. A robot that is alone in its cell is never rationed, so the robot also
judges by how long its own frames take.

Real robots on 59 kB frames, with a 150 ms model that asks for 0.5 m/s, behind one `tc` limit. Each is one run of 25 s, on a busy machine.

| robots and link | quality 80 throughout | `least_quality = 30` |
| --- | --- | --- |
| one, at 2 Mbit/s | 0.03 m/s | 0.50 m/s |
| three in a cell, at 6 Mbit/s | 0.11 m/s | 0.43 m/s |

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A camera's lag

The lag is the largest difference between stamp and picture in a hundred frames. It shortens every lease. In 60 s
of `leash sim` on the default fleet, `camera_ms = 30` cuts metres per server-second from 0.23 to 0.14 at expiry
500, and costs 1% at 1,500.

### Size and quality

| from one detailed 720p scene | quality 80 | 60 | 40 | 20 |
| --- | --- | --- | --- | --- |
| 640 by 360 | 59 kB | 38 kB | 29 kB | 18 kB |
| 224 by 126 | 9 kB | | | |

The radio is *short* while the relay finds the robot's [cell or line](../docs/airtime.md) full, or while one frame takes over 60 ms to cross. Quality then falls by 5 a second, as far as `least_quality`.
Afterwards it rises by 5 every 5 s.

### What it costs

On the way to the relay, the robot encodes only the frames that the relay asks for, or every frame if `past_frames` is set. That happens on the control thread, never the motor loop's.
[Clips](../docs/incidents.md#clips) need the other frames too, and their own thread encodes those. On a weak board, `clips_mb = 0` saves that work.

This is the processor time of all the robot's threads for each 720p `rgb8` frame, beyond what the same robot takes on JPEGs. It is from `bench/raw_frames/run.py` on a busy AMD EPYC virtual
machine, at the default size, with 15 frames a second and a 72 ms model.

| interface | with clips: every frame is encoded | `clips_mb = 0` |
| --- | --- | --- |
| C++ | 2.3 ms | 1.0 ms |
| Python | 2.3 ms | 1.0 ms |
| Python, with reversed channels as a view | 2.8 ms | 1.6 ms |
| ROS, of which about 1.8 ms is DDS receiving the image | 3.6 ms | 2.3 ms |

Of that, scaling and encoding take 1.4 ms. To 224 by 126 they take 0.8 ms, and at the full 720p about 5.
