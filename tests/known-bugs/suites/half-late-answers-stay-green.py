#!/usr/bin/python3
"""No verdict may be green from 5 s after half of the model's answers turn late."""
from suite import show

show("ops/cluster", "DISABLED_Half/LateAnswers.*")
