# A witness decides which trials in real time count

Area: testing. Status: current.

Robots rightly stand while their host stalls, so a stalling host failed 52 sound tests in one run. `tools/witness.py` voids such trials,
whatever their result. [The tests' README](../tests/real/README.md#a-host-that-stalls) has the rule.
