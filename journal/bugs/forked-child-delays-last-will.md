# A forked child delays the news of a robot's death

Area: VDA 5050. Status: open.

**Found by** a model testing the robot, and shown by `tests/known-bugs/vda5050/forked-child-delays-last-will.py`.

**How it shows.** `CONNECTIONBROKEN` came 23 to 28 s after the robot was killed. With no child it came at once.

**Cause.** The socket is closed on exec, but a child that only forks keeps it open. The broker then waits for one and a half keep-alives of 15 s.

**Why it is open.** The [log's fork handler](forked-child-keeps-log-lock.md) needs to own its descriptors. libmosquitto closes this one itself, so the
handler could replace a number that the program has since reused.

**Workaround.** Start children with exec, such as by `subprocess` or multiprocessing's `spawn`.
