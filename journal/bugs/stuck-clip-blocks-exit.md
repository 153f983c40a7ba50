# A clip's write that never returns blocks the robot's exit

Area: logs. Status: open.

**Found by** a model testing the robot, and shown by `tests/known-bugs/clips/stuck-clip-blocks-exit.py`.

**How it shows.** With a clip's `fdatasync` held, `close()` had not returned after 30 s.

**Cause.** `Custodian::finish` waits for the clip for a limited time, but `ClipThread`'s destructor then joins the thread.

**Why it is open.** The thread borrows the disk and the robot's warnings. It must own both before it can be left behind.

**Workaround.** Kill the program, as systemd does after its stop timeout.
