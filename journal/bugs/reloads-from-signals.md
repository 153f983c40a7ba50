# Reloads from a signal's handler

Area: models. Status: fixed.

The first `leash.serve` told users to reload from a signal's handler. Python runs a handler between any two steps of the main thread, also inside another handler.

| trigger | result |
| --- | --- |
| A second signal comes inside the first one's `loading` block | The lock was re-entrant, so both blocks ran. Half of each file's weights then answered under the second's version. |
| A signal comes while the main thread holds the condition, and another thread is loading | Each waited for the other's lock, and the model hung for good. |

A load now counts only if no other began before it ended. The first mend of the hang kept one `threading.Condition`, and failed on Python 3.8, whose
`notify` cannot be re-entered. So there is no lock: a call and a load each announce themselves, look for the other, and poll while a load is under way.
A reply is sent only if its load was the current one both before and after `infer`.

`tests/real/models/test_serve.py` has both triggers.
