#!/usr/bin/python3
"""A relay that hides the slots it holds must get no more than its site's cap."""
from suite import show

show("sites", "Sharing.DISABLED_ARelayThatLiesGetsNoMoreThanItsCap")
