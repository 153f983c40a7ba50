# Useless servers cost a third of the metres long after they had been left out

Area: blame. Status: fixed.

**Found by** the simulator's search, on seed 771012.

**Showed.** Beside 13 good servers, 12 of 941 ms left 55% of the metres.

**Cause.** A server that has not been timed joins the largest tier. Its first calls were given up, and went into that
tier's distribution, which remembers a thousand calls. Each turn was then booked at twice the slots that it took.

**Fix.** A server's calls count for its tier only once it has answered well, and not if they have just changed its pace.
That made a pool slower to recover from a slow network, so one answer at a server's own reported pace again ends a
plainly slower measured one. That fleet's share of fresh ticks went from 0.80 to 0.82. Leaving overdue answers out of
the distribution gave 0.73.

**Test.** `UselessServers.TeachTheTierThatTheyFirstJoinNothing` and
`RecordTest.TheServersReportHoldsUnlessThePathIsPlainlySlower`.

**Cost.** None measured.
