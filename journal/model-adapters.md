# Adapters: one connection for each slot, thrown away when in doubt

openpi has no request id, deadline or cancel. A client that gives up on frame 10 and sends frame 11
reads frame 10's answer, and Leash would label it as fresh. Closing the socket does not stop the work.

| option | verdict |
| --- | --- |
| Count abandoned requests, and skip that many replies | One miscount mislabels every later plan. |
| Reconnect at each missed deadline | The next request waits behind the old work, on a slot that looks free. |
| Wait for the late reply with the slot taken; reconnect only after `timeout_s`, and rejoin after a warm-up call | Chosen. The warm-up queues behind the old work, so it proves that the model is free. |

Each slot has a thread with blocking calls. Decoding a large JPEG takes 5 ms, which the server's
loop should not spend.

## Trials

- openpi's own `WebsocketPolicyServer` (commit 15a9616, websockets 17.2), with a dummy policy whose
  first call took 55 s, drove two robots for 100 s. The first plan ran at 55.1 s. The server was then
  replaced by one with another version: the logs name the old version until 80.5 s and the new one
  from 81.5 s. Every promise was kept.
- tritonclient 2.46 called `leash fake-model kserve` with binary and JSON inputs, and read its
  replies, errors and metadata. That checks the format code, which the adapter shares.
- KServe's own `ModelServer` (Python, 0.20.0 at commit aaac4e2, on uvicorn), with a dummy model, drove four
  robots for 62 s, with binary replies from one server and JSON from another. One was then replaced by
  another version: the logs name the old one until 28.1 s and the new one from 31.9 s, and a robot pinned to
  the new one stood until then. Every promise was kept. Neither Debian nor conda-forge had a server of this
  protocol to install, and Triton was not tried. The trial found:
  - With `--workers 2 --event-loop asyncio` it leaves Nagle's algorithm on, and writes the header and the
    body apart. Two requests with an 8x8 image took 94-120 ms. Acknowledging at once (`TCP_QUICKACK`)
    brought one request to 2-7 ms. The served fake turns Nagle off, so no test had shown it.
  - It turns each tensor into a Python list. A call took 50-125 ms at 224x224 and 5-9 ms at 8x8, on a
    crowded machine. It also decodes BYTES as UTF-8, so it refuses a JPEG.
  - `--check` passed a plan of NaNs, and one of 150 steps, both of which relays drop. Cutting a long plan
    short was rejected, since an oversized answer is also how a broken model shows itself.

## What failed

- Float images took about 2.5 ms more than bytes, in a division for each value and in copies of the
  600 kB tensor. A table of 256 levels and one reserved buffer brought that to about 1 ms.
- The served fake model refused the default warm-up instruction, so a default config never joined.
  The lab had hidden this by passing an instruction of its own.
- Fleets behind the adapters drove 8.5% (openpi) and 7.8% (KServe) less far than with the built-in
  model, against a goal of 5%. The adapter's time was the first suspect. Decoding straight into the
  tensor, when no scaling is needed, cut it from 0.62 to 0.47 ms, and left the gap at 7.4% and 8.3%.
  Most of it is that the built-in model can cancel its slowest calls: without that it loses 5.3% by
  itself (4.4% in the simulator), and the adapters are 2.2% and 3.1% behind. The served fake could
  stop when its client hangs up, but real servers do not, so it does not.
- Float images still took anything from 0.8 to 3.5 ms from run to run. Keeping freed memory in the
  process (`mallopt`) made it 0.5 to 1.0 ms.
