# A forked child delays the news of a robot's death

Area: orders. Status: fixed.

**Found by** a model testing the robot.

**How it shows.** `CONNECTIONBROKEN` came 23 to 28 s after the robot was killed. With no child it came at once.

**Cause.** The socket is closed on exec, but a child that only forks keeps it open. The broker then waits for one and a half keep-alives of 15 s.

**Fix.** The [log's fork handler](forked-child-keeps-log-lock.md) now closes this socket too. We had thought that it could not, since libmosquitto closes the socket
itself, and the program may then reuse the number. So the handler notes each descriptor's inode, and leaves a number alone that now names another.

The socket's number is known only once the dial has ended, and a program that starts its workers just after its robot forks during that dial. The robot then says goodbye and dials again a second later,
four times at most. A child that is spawned without `fork()` during the dial is not seen, and still delays the will of that one connection.

**Test.** Two in `tests/real/vda5050`: a fork after the dial, and one during it.
