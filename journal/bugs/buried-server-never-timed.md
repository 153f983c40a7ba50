# A quick server that was filed with slower ones was never called again

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** The one server that was quick enough for a robot with a slow camera took as long as the rest for 6 s, while
another joined. That robot had no plan in the 60 s after it recovered.

**Cause.** A server counted as working if its tier was, so it was never due for a probe. On an ample pool only the last
servers to fall idle get calls.

**Fix.** Each server is probed by its own last call: every 30 s if it is merely not needed, and sooner if it is untimed
or doubted, or some robot has no server. The robot now has a plan in about 3 s. See [the rules of blame](../blame.md).

**Test.** `Probes.ReachAQuickServerThatWasFiledWithSlowerOnes`.

**Cost.** One call every 30 s on each idle server.
