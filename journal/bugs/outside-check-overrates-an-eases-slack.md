# The outside check gave an eased stop too much time to spare

Area: lab. Status: fixed.

It reported "a tick waited over 7.7 ms" after a pause of 30 ms in an eased stop. The guard had left out two quarters of a step, and the check
thought that it could leave out a third. But an ease is planned with only half a tick to spare, and docs/promises.md says that a tick waits
longer once that is used up. The check now allows an eased stop just that. Any other stop is judged as before.
