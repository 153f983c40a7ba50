# The keeper's tests failed on a busy host

Area: building. Status: fixed.

**Found by** a model that ran `./dev test` from a fresh clone. Six tests of the emulated keeper failed, most with "the wheels did not reach 1".
The keeper's round trip had risen to between 27 and 70 ms, and the robot rightly stood.

**Cause.** QEMU, and the thread that carries the line, ran at ordinary priority. Each frame crosses several threads, and each waited its turn for a core.
The line's thread also waited up to 5 ms for Python's lock after each system call.

**Fix.** Both run at real-time priority, and the lock changes hands after 0.1 ms. A host can still stall those. So a wait for motion that runs out is
skipped only if bare timers show that the host was never calm for 3 s in it. No check of the wheels' speed or stopping time is excused.

**Test.** Beside 30 busy loops on their two cores, two of six such tests failed before, in 143 s. All six now pass there, in 59 s.
With no robot at all, the wait still fails on a calm host, and is skipped under a 30 ms stall twice a second.
