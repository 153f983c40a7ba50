"""A fleet manager's link to one vehicle. This needs Debian's python3-paho-mqtt.

  manager.py BROKER SERIAL_NUMBER

It publishes each line "TOPIC JSON" of its input, and prints each state with the time that it came.
"""

import json
import sys
import time
from datetime import datetime, timezone

import paho.mqtt.client

vehicle, client = f"uagv/v2/leash/{sys.argv[2]}", paho.mqtt.client.Client()
client.on_connect = lambda *_: client.subscribe(f"{vehicle}/state")
client.on_message = lambda _, __, message: print(
    f"state {time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000}",
    json.dumps(json.loads(message.payload)), flush=True)
client.reconnect_delay_set(1, 1)
client.connect_async(sys.argv[1])
client.loop_start()
for number, line in enumerate(sys.stdin):
    topic, _, body = line.partition(" ")
    client.publish(f"{vehicle}/{topic}", json.dumps(json.loads(body) | dict(
        headerId=number, timestamp=f"{datetime.now(timezone.utc):%FT%T.%fZ}", version="2.1.0",
        manufacturer="leash", serialNumber=sys.argv[2])))
