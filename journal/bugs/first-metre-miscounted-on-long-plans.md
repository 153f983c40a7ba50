# A first turn ended short of its metre, and the wait doubled

Area: pacing. Status: partly fixed.

**How it showed.** At expiry 1,000, site 16 of `bench/sites.py` has a longest wait of 19 s on most seeds, and 30 s on some. So any change of timing could trip the check's bound.

**Cause.** A robot knows no goal, and counts what it has made good along its present heading. After two or three long plans, it may still not face its goal. One counted 1.20 m for a true 0.96, and
the relay allowed 0.13.

**Fix.** A trip's first turn is owed half a plan's travel more, from 0.1 to 0.35 m. On nine seeds each of sites 16 and 83, waits of 29 s or more fell from six to two, for the same metres.

**Open.** The other two were not traced.
