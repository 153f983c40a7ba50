# Riding out the faults of relays and of a site's line

Area: relay. Status: current.

Figures are simulated by `bench/faults.py --pod 10`: a site of 200 robots, of which about 130 move, with two relays, and 13 GPUs in two pods, 8 and 14 ms away.
*Metres* are what the whole site loses against the same seed with no fault. They vary by about 5 from seed to seed.

## The problem

A smooth ride has about 50 ms of slack, so a fault should cost little more than its length. Relays overreacted, and with pods more than with lone GPUs:
a line that blinked for 100 ms cost 145 m, and brought 90% of the robots to rest. A planned drain cost 32 m. A trace of each relay's tiers and turns showed why.

- **A blink.** A hundred calls were lost at once, and each counted against its pod. Both pods' breakers went out, so their tier was dissolved and every turn ended.
  The blink also cut a burst short, which the courier took for a full queue. It sent in parts, the path seemed long, and the pods changed tier 20 times in half a second.
- **A longer blink.** After 260 ms the relay gave its servers up, and after 150 ms a pod took back its credit. All was then learnt anew.
- **A takeover.** The standby had batches of one and a rough ride. It had no time to predict for all robots at once, so half lost their turns. It shared the air with the dead relay's census.
  And it did not know of the calls under way, so it made each again, which overran the pods and jammed the radio.
- **A cut from one zone.** Robots waited 800 ms in case their standby had only been slow to miss the same servers. With two pods, a relay that was cut from all took 900 ms to say so: its quick verdict needed eight lenders.

## What was built

Each rule replaces a guess with a question to the party that knows.

| rule | what it replaces |
| --- | --- |
| A relay **hails** a server that is overdue. It is missed only if that goes unanswered. | A patience that was learnt from the gaps between offers. |
| While all servers are missed, **nothing is learnt**, for up to 1.2 s. Calls under way then count against nobody, and a pod keeps a silent site's claim. | |
| A relay that misses many servers **asks its peers**, and sends its robots away only if one hears them. | Closing whenever eight lenders were silent, which sent robots to a standby behind the same dead line. |
| A relay with no robots **follows** the batch size, ride and fill in the busiest relay's census. | What it had learnt in the fleet's first second. |
| A robot's **ticket names its call** under way, and its camera's phase. | Asking again. |
| For 1.2 s after a takeover, or three times a silence, a relay is **in flux**: it ends no turn, plans no batch and does not judge the air. | |
| A robot **waits for a plan to start** before it moves. | A new epoch voided the plan, and P2 refused its copy: 200 ms with no lease, for one robot in 15. |
| A relay **states how much it stalls**, and ranks last if another stalls far less. | Nothing: 25 ms in each 70 is under the margin of the robots' race. |

## What failed

- **Holding frames while the line is down,** to send the newest when it returns: 36 m against 34 for 100 ms, and 99 against 67 for 300 ms.
- **Sending the same frame again** once an offer shows it lost: 27.5 m against 29.6, which is noise. The robot's next frame is at most 66 ms away, and gives a longer lease.
- **Trusting a ticket's call after a cut.** The call had been lost, and the standby waited for it: 24 m against 18. A relay that is about to close now first takes such calls out of the tickets.
- **An unanswered hail alone as proof of a cut.** On a full path, hails wait behind the relay's own requests, and robots moved back and forth. The server must now also owe an offer, which comes the other way.
- **Dating a silence from the oldest unanswered hail.** One dead pod beside quiet ones then counted as a dead line, and kept its robots for 1.2 s.
- **Hailing every lone GPU whose call runs long.** That is each call's tail, and says nothing while others are heard.
