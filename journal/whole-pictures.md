# Whole pictures: count the blocks

Area: cameras. Status: current.

Half a JPEG, filled to its size and closed with an end marker, drove a robot. The server let through one
libjpeg warning, "extraneous bytes", because webcams cause it with every frame. But almost any bytes
decode: the filling stood in for the lost blocks, and what was left over gave that same warning. libjpeg
also reports only its first warning, so a webcam's stray bytes hid every later one.

| option | verdict |
| --- | --- |
| Refuse every warning | Stops Logitech webcams, which leave 1 to 9 stray bytes before restart markers. |
| Judge each warning through libjpeg's own interface | It cannot say where the data ended, so padding and filling look alike. It accepts invalid codes in silence. Kept for progressive pictures, with a trailing run of one byte cut off first. |
| Walk the Huffman codes without making pixels | Chosen. It gives the exact end of the data, which is also what trims padding, and the robot needs no JPEG library. |

## What the count cannot see

Huffman codes fall back into step after a splice. If the old frame has as many blocks left as the new one
lost, the result is a valid JPEG. In a still scene that is common. Only the robot has the old frame, so it
keeps the last eight, and drops a frame whose detailed end matches one byte for byte, in the same place.

Frames that reached a model, of 1,000 each: a 640x480 photograph with fresh noise in each frame, still or
panning, cut at 10 to 90%. The ranges cover 4:2:2, 4:2:0, restart markers and optimised tables.

| filled with | 38bda4f | the count alone | with the robot's memory |
| --- | --- | --- | --- |
| zeros | 0, or 1,000 with restart markers | 0 | 0 |
| the last frame's bytes, to its own size | 132 to 541 | 0 to 111 | 0 |
| the last frame's bytes, to that one's end | 275 to 547 | 0 to 210 | 0 |

None of 640 whole frames was refused. With 1 to 2,000 random bytes before the end marker, 2 to 12% were:
a few hundred random bytes often read as valid blocks, and so cannot be told from a splice.

## Where it runs

The robot counts a sensor's blocks as it compares them. A rendered frame is counted only if it does not end as it should. The server
always counts, also for a model that takes JPEG bytes, since that model's decoder would be as lenient. The
built-in model needs neither: it reads no pixels, and only the lab's camera feeds it.

## What failed

- The robot first required an eighth of the bytes to differ from the old frame, to spare rendered scenes. Early
  tears passed, 6 to 24 in 1,000. The bar is now 256 bytes.
- The first walk took as long as decoding: 5.1 ms for 625 kB. Several codes in each look-up made it 2.6 ms.
  For a large picture it now runs beside the decoder, and the two take 5.8 ms against 5.6 ms before. A
  16 kB picture went from 0.22 to 0.28 ms.
- Tables from before a second start marker were kept for the count, though the decoder never saw them. The
  fuzzer found it, by asserting that the robot's trimming changes no pixel.
- TurboJPEG 2.1 was dropped for libjpeg's own interface, since it gives one message for a whole picture.

## The config says whether a camera has noise

Up to 0.4.0 the filter guessed that, from a credit of frames with no trace of each other, counts of copies, and the levels of the last
blocks. To spare still rendered scenes it took any exact copy of the last frame. So a stuck sensor whose driver went on stamping drove a robot
5.0 m on a picture up to 11 s old, while 2 to 3% of a rendered camera's sound frames were dropped. The bytes of a stuck sensor and of a still rendering are the same,
so no guess could be right. Now the operator says which it is, and the default is the one that stops.

How long a run of equal bytes should condemn a frame? Two photographs, at 224x224 and 640x480, stood still under fresh Gaussian noise. The table gives
the worst share of 32 sound frames that had a detailed run in the same place as one of the eight before. No physical camera was tried.

| noise, of 255 | quality 50: 96 bytes | 192 bytes | quality 80: 96 bytes | quality 95 |
| --- | --- | --- | --- | --- |
| 0.3 | 75% | 3% | 16% | 0 |
| 0.6 | 3% | 0 | 0 | 0 |
| 1, 2 and 4 | 0 | 0 | 0 | 0 |

I expected to need a longer run than 0.4.0's aligned 64 bytes, which are 96 on average. But only a camera that removes nearly all noise trips it, and
only while nothing moves. That costs frames, where a longer run would let patches through. So it stays, and the message names the setting.

| option | verdict |
| --- | --- |
| Compare with the last eight frames only | A driver that goes round 9 to 32 stale buffers passes. A digest of each of the last 1,024 costs 8 kB. |
| Compare whole files | A header with a time in it hides a stuck picture. The coded data is compared. |
| Compare in the same place only | A clock drawn over a stuck picture moves every later bit. See below. |
| Trust a camera's first frame | Each restart would drive one lease on a picture of any age. Dropping it costs one frame's period. |
| Count a progressive JPEG's blocks | It needs most of a decoder, and no camera makes them. They are refused from sensors. |

At first, 256 bytes from a frame's middle were sought in the last frame, at any bit. A driver that went round twelve buffers under a clock
beat that: 300 of 300 frames were taken, and now only the first 12. Samples of coded bits, chosen as in MinHash, mended that, and gave way to [digests of decoded parts](frozen-parts.md).

A fixed banner along the top has the bytes of an old start, so 59 of 60 such frames are dropped. No rule can tell the two apart, and the message names both.

The simulator's robots do not pass through this filter, so its metres are unchanged.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### JPEGs

A decoder invents the missing part of a JPEG, so Leash counts the coded blocks first, also for `pixels = "jpeg"`.

| a frame | what happens |
| --- | --- |
| is padded, or lacks its end marker or Huffman tables, or has stray header bytes | it is taken, without the padding |
| has an EXIF orientation | the model gets it upright |
| is cut short, or has lost a part | it is dropped, with the reason |
| has over 16 varied bytes before its end marker, or is arithmetic-coded | it is dropped, with the reason |
| is progressive | the robot drops it, since a lost part cannot be counted. Only a rendered camera may give such JPEGs |
| is no JPEG | `pixels = "jpeg"` passes it on |

### Past frames

- The model gets them oldest first. If there are too few, the oldest is repeated.
- A picture that was damaged, or came twice, is left out.
- The history starts anew after a pause of twice their spacing, two camera periods or 250 ms, whichever is longest.
- The lease is tied to the newest picture.

### Frozen and torn pictures

| dropped as | a JPEG that | a raw picture, of which 64 rows are compared, that |
| --- | --- | --- |
| frozen | repeats any of the last 1,024, or half of one, as under a new header or a drawn clock | repeats half the detail of any of the last 1,024 |
| torn | repeats a detailed rectangle, an eighth of the picture, of any of the last 1,024; or 127 detailed bytes of the last eight | repeats one detailed row of the last 32, in either plane; or two rows, or a quarter of the width, of the last 1,024 |
