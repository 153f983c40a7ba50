# A destroyed robot stayed online and obeyed its fleet manager

Area: library. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** The destructor had given up on a listener. A `stopPause` then erased the saved pause. A clean `exit()` also
read `CONNECTIONBROKEN`.

**Cause.** Only the link's destructor closed it, and such a robot is never freed.

**Fix.** Every way down closes the link, once the robot has stopped.

**Test.** `test_a_vehicle_that_is_never_freed_goes_offline`, in `tests/real/vda5050`.
