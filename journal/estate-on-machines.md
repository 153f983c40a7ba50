# The whole estate as real processes

Area: figures. Status: current.

## The question

The estate has only been simulated, since a tenth of it fills 32 cores. Do its 7,980 robots, 45 hubs and 69 pods drive at least 90% as far as real processes? If not, is that Leash, the lab or the hosts?
And what breaks first with a zone lost, half the GPUs or twice the robots? A tenth runs first, on a few machines, to find the smallest cluster that can answer.
