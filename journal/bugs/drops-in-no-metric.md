# Some dropped packets were in no metric

Area: status. Status: fixed.

**Found by:** a model checking the documents against the code.

**How it showed:** The manual says that whatever is over a limit is counted. Bursts that found the outbox
full, partly received messages, shed hellos and abandoned handshakes were not.

**Cause:** Those places had no counter.

**Fix:** Hellos count in `network_shed_packets_total`. The others have `network_unsent_packets_total`,
`network_incomplete_messages_total` and `network_unfinished_handshakes_total`.

**Test:** `Outboxes.AStalledLinkKeepsBoundedBytes`, `Backlogs.HellosWaitForSpareTimeAndAreShedOnceStale`,
`Channels.EachMessageThatIsGivenUpIsCounted`, and the flood of handshakes in `BadPackets`.

**Cost:** None.
