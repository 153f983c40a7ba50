# A relay's restart made the watcher forget dead nodes

Area: status. Status: fixed.

**Found by:** a model testing the operator's tools.

**How it showed:** A robot and a server were dead. After the relays had restarted one by one, the watcher said
well.

**Cause:** A stopped relay is unseen for a few seconds. Its nodes were dropped if they had been silent for 10
s, as if they had gone on out of sight.

**Fix:** Only a node that was heard until its relay went out of sight is dropped, 10 s after that. Silent and
signed-off ones stay.

**Test:** `Verdict.TheDeadAndTheSignedOffOutlastTheirRelaysRestart`,
`Verdict.RobotsOfARelayThatStaysOutOfSightAreLeftOut`.

**Cost:** None.
