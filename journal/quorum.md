# When a relay may steer

Area: orders. Status: current.

## The problem

A relay guessed that it had caught up: from an empty book, a handshake, or any robot's old copy. Once sure, it stayed so. Testers drove robots 0.4 to 3.5 m
through a confirmed hold in five ways, and had a revoked key lift one.

## The choice

Each relay promises to steer only while it hears so many members, normally half of them. An order is confirmed once over half have saved it, and fewer lack
it than any of those has promised to hear. Three small files hold the rules: members.h, certainty.h and confirmation.h in src/relay/orders.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How a wiped relay knows that it must wait | Its keyring lists an operator, and its config another relay. No order is confirmed until each member has shown both. | Always waiting: a site with no orders would stand after a power cut that kills one relay. A wait of 3 s: that only moves the bug. |
| Who can vouch | All members. Or half of them, if all of those have been sure since they started. A relay that has not been counts itself if one of the others is sure now. | Robots and servers: none can prove that it missed nothing. A majority of restarted relays: each may have been restored. |
| What counts as hearing | The echo of a greeting, for 2 s from when the greeting left | Any message: a woken relay finds old greetings in its socket. A test for a gap in the clock: that misses partitions. |
| The 2 s in which a cut-off relay still steers | A relay reports an order as saved only once no echo that it gave to a member without the order still lasts. | Confirming at once: the model breaks (`NO_SETTLING`). |
| A relay joins | A promise grows only once it is kept, and the others go by the last promise that they heard. | Going by the count of members alone: a third relay and one of the first two would confirm behind the other's back. And adding a relay beside a dead one would stop the site. |
| A relay leaves | The operator names it in `retired`. | A day's timer: a quorum that shrinks by itself proves nothing. |

The rejected options were reasoned about, or are the old code. None was built anew.

## Saves that never stood together

The command took any two relays' words for proof, whenever each was spoken. A real site of three then steered through a confirmed hold, in 2 runs of 2: A told of its save,
was wiped, and kept C sure while B's save settled. The model had missed that, since it took all saves at one moment. **A site of two had the same flaw,** which nobody had
reported: A saves, is wiped, catches up from B, and is cut off before the command reaches B.

| option | verdict |
| --- | --- |
| The command asks each saver again | It costs the operator a round trip, which a desk's 0.5 s cannot spare. It would not mend the commands of the last release, nor saves that only another relay reports |
| The hubs' way: note the saves, greet, and give up after 1 s | A saver that died meanwhile held up the next try for that second |
| **A save stands from when it is told until its relay's last echo in that boot. Enough of those spans must share a moment** | Chosen, for sites and hubs alike, in `Confirmer`. It has no timer. Greetings already name their boot, so relays of the last release take part |

It costs one round trip among the relays, and none to the operator. Two relays that both hear the command, and not each other, now exit with 5. The command also
no longer adds up two relays' words, so it refuses that case at relays of the last release too. Their reports of other relays' saves are still not checked again.

## One voucher among five

One sure relay vouched for any that heard half. With five, d's echo from before a hold, and a saver that was wiped since, made e sure without the hold.
The hubs' rule, that half must have been sure since they started, would have made a site of three stand when one is dead and another restarts. But a relay may count itself:
a sure voucher's echo either dates from after the hold, and brings it, or from before, and then the relay has run since before the hold too. So one rule in `Certainty`
serves all: sites of two to four need one voucher, as before, and sites of five or six need two. The guess that four relays were at risk was wrong.

## Checks

spec/vouching.pml follows the echoes of one relay alone, the first to go wrong, and so has sites of two to five in 632,251 states. With `-DRELAYS=6` it passes in 13 million. The old rule passes with up to four, and breaks with five.
spec/orders.pml is checked in full, in 1.8 million states, and each of its thirteen rules is needed. Its members are fixed, so joining and retiring have only the tests in
tests/relay/quorum_test.cpp. The model found one limit. A starting relay hears an empty B. Then C gives B the last copy, loses its own disk, restarts, and is heard,
all within the 2 s that B's echo lasts. So the promise asks for a disk that has had the order for 2 s.

## What it costs

Nothing at a site that gives no orders. At the others:

- While one member is dead, a restart of all the rest leaves the site standing until that member is back or retired. So does the loss of two relays of three.
- An order that is given just after a relay of three or more died is confirmed up to 2 s after that death. It takes effect as soon as before.
- Four relays need three disks to confirm, where two did.
- The 300 trials of the `orders` search, which are mostly faults of relays, drive 21.7 km, where the last release drove 22.0.
- Each greeting has 4 to 13 more bytes. `scenarios/failover.toml` gives the same report but for its counts of bytes.

## What is left

A relay whose keyring and config are restored from before the site's first operator, or its second relay, is bit for bit the relay of a site that gives no
orders, or the only one. That relay must start, so the restored one does too, until any node shows it an order.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### How a relay catches up

**List every relay in each server's `relays`.** At a site of several relays, a DNS name counts as one relay for each of its addresses in one family.
Relays that are restored from before another joined learn of that one in two ways, and then wait for it:

- Every server that a relay has heard since its start lists more relays than the site knows of. Status names the extra addresses. If no relay is at one, or it is a
  relay's second address, take it out of the servers' lists, or name it in `retired`.
- A robot or server brings later orders than the backup's, and its copy names that relay.
