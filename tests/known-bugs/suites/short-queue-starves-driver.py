#!/usr/bin/python3
"""A person must drive most of what is asked over a site's line of 6 Mbit/s."""
from suite import show

show("sim", "Persons.DISABLED_ComeFirstOnALine*")
