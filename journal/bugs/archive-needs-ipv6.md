# The archive's default address failed without IPv6

Area: logs. Status: fixed.

**Found by** a model reading the code.

**How it showed.** On a kernel with no IPv6, listening on `[::]:7310` fails.

**Cause.** UDP took `[::]` for every address on such a kernel, and TCP did not.

**Fix.** TCP does the same.

**Test.** `Archive.ListensOnAKernelThatHasNoIpv6`.

**Cost.** Nothing measurable.
