#!/usr/bin/python3
"""One number a line with a decimal comma must be read. The control has points."""
from script import CONTROL, finish
from sizing import SMALL_FLEET, capacity

table = "".join(f"{330 + i}{'.' if CONTROL else ','}5 ms\r\n" for i in range(20))
answer, refusal = capacity(SMALL_FLEET, latencies=table)
finish(not answer and "comma" not in refusal, refusal
       or f"{answer['measured_latencies']} latencies were read")
