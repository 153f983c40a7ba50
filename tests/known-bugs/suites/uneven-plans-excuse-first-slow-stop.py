#!/usr/bin/python3
"""On uneven plans, a base that takes 530 ms to stop must halt in its first stop."""
from suite import show

show("host", "*DISABLED_OnUnevenPlans*")
