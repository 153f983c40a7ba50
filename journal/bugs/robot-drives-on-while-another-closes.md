# At Python's exit, one robot drove on while another waited for its archive

Area: logs. Status: fixed.

**Found by** a model that had not written the code. No release had the wait for the archive.

**How it showed.** Python closed its robots one by one, and each waited 10 s for a frozen archive. Camera threads run on meanwhile. After Ctrl-C, the last of
four robots drove for 30 s and 15 m, and the exit took 40 s.

**Fix.** The exit first tells every robot to brake, as C++'s does. Each robot's 10 s count from the end of its own log, so the waits overlap.

**What is left.** A program that itself closes its robots one by one waits for each. It should park or hold them all first.
Until it closes the second robot, its calls are those of a program that retires one robot and wants the others to drive on. So Leash may not stop those, and they keep every promise.
Likewise, Leash cannot know of a `set_local_stop` that a busy interpreter has yet to call: see the script `library/busy-interpreter-delays-stop`.

**Test.** `tests/real/log/test_archive.py`.

Checked by a model that did not write it. Both proofs hold.
