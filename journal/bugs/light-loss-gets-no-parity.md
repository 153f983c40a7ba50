# A line that lost 0.1% of its packets often got no parity

Area: networks. Status: fixed.

At that loss, one request of 41 packets in 25 is lost unless it has parity, and its robot stops. The far end reported no loss, for two reasons.

- A long gap counts as an outage, and not as loss. But each late packet that filled such a gap was taken off the count of losses. So one
  overtaken row of a batch wiped the estimate. Now only a packet that was counted is taken off.
- The estimate covers about 1,000 packets, and was rounded to the nearest 0.1%. A third of all thousands lose nothing. It is now rounded up,
  so one loss keeps one packet of parity for about 5,000 packets.

[The figures](../reordering.md) give each mend by itself. `Arrivals.BurstsThatAreOvertakenWholeDoNotHideLightLoss` tests the first.
