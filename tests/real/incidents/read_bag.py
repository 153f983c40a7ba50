"""Reads an export with `rosbags`, by ROS 2's own definitions, and prints its messages as JSON."""
import dataclasses
import json
import sys
from pathlib import Path

from rosbags.highlevel import AnyReader
from rosbags.typesys import Stores, get_typestore

ros = get_typestore(Stores.ROS2_HUMBLE)
with AnyReader([Path(sys.argv[1])]) as bag:
    for topic in bag.connections:
        assert bag.typestore.hash_rihs01(topic.msgtype) == ros.hash_rihs01(topic.msgtype)
    for topic, nanoseconds, data in bag.messages():
        message = ros.deserialize_cdr(data, topic.msgtype)
        assert ros.serialize_cdr(message, topic.msgtype) == data
        print(json.dumps([topic.topic, nanoseconds / 1e9, dataclasses.asdict(message)],
                         default=lambda array: array[:8].tolist()))
