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

## Results

*Before* is 82862f87, on two seeds. *After* is on seeds 6311 to 6314, which nothing was tuned on, and includes answers that are sent again until they are receipted.
The starred rows are from seeds 6301 to 6304, a few commits earlier. There the first seven rows had 13.8, 8.1, 7.3, 5.4, 3.1, 5.9 and 19.7 m. No promise broke.

| fault | metres before | after | target | % at rest before, after | worst gap before, after, ms |
| --- | --- | --- | --- | --- | --- |
| line down 100 ms | 145 | 3.9 | 15 | 90, 0 | 1,780, 260 |
| relay killed | 32 | 4.0 | 6 | 21, 0 | 1,140, 380 |
| paused | 32 | **6.4** | 6 | 23, 1 | 1,140, 380 |
| drained | 32 | 1.7 | 2 | 18, 0 | 1,400, 140 |
| both restart in turn | 77 | 3.0 | 5 | 38, 0 | 1,400, 300 |
| cut from its robots | 33 | 5.8 | 8 | 28, 0 | 1,200, 340 |
| cut from one zone | 128 | 9.4 | 30 | 73, 1 | 1,780, 320 |
| cut from all GPUs* | 201 | 25 | | 98, 11 | 1,720, 520 |
| line down 300 ms* | 224 | 69 | limit 59 | 98, 65 | 2,220, 720 |
| line down 1 s* | 251 | 166 | limit 162 | 98, 98 | 2,280, 1,320 |

No robot came to rest within 2 s of a first drain, on eight seeds. After the second drain of a rolling restart, five did in those eight runs, so that aim is **missed**. The cause was not traced.
What is left of a kill is mostly the 80 to 100 ms in which robots find their relay dead.

With lone GPUs, on two seeds and over 5 s, a blink costs 14 m against 81, a kill 6 against 15, a drain 0 against 28, a cut from the robots 13 against 41, and from a zone 15 against 88.
A cut from all GPUs costs **22 m against 11**: the old relay closed at once, and the new one first asks. That is the price of not fleeing from a blink.

## Each rule's gain by itself

One rule was taken out at a time, on one seed and over 5 s. Differences under about 8 m are noise.

| fault | metres with all rules | without one |
| --- | --- | --- |
| drain | 1 | following the busiest relay 86; flux 39; the ticket's call 11; waiting for a plan to start 5; predicting at once for a robot that has a turn 1 |
| cut from one zone | 24 | asking peers 162 |
| line down 300 ms | 79 | excusing calls 74; keeping servers 70; the pod's keeping a claim 77; flux 74 |
| line down 1 s | 170 | excusing calls 339; keeping servers 281; the pod's keeping a claim 183 |

The rules for a silence took a 100 ms blink from 145 m to about 30, and sending answers again took it the rest of the way. Since then a missing request is never blamed, which may have made excusing a silence's calls needless.
Rules that show no loss here are the first to try deleting. None costs GPU time. A hail and its offer are two small packets on the line, and a ticket is about 30 bytes longer on the air.

## Bad traffic

- **The line is down for 100 ms in each 500,** before one full GPU and ten robots. The GPU gets no work for a fifth of the time, so the limit is 151 of 189 m.
  The robots drove 12 to 63 m, and now drive 106 to 129, or 120 in the mean of eight seeds. That is **79%**, where 80 was the aim. Each blink also swallows the call that was sent ahead, and the GPU idles for 60 ms more while its robots send new frames.
- **Eight GPUs stall for 300 ms each second.** A fresh plan outlasts such a stall, so the limit is all 200 m. The robots drove 167 m and changed relay 190 times. They now drive 178, or 186 on a pod, and none moves.

## A relay that is short of processor time

The site had three relays, all slowed, and lone GPUs. Each cell has the metres in 10 s on two seeds.

| times slower | never splitting | splitting at a pressure of 0.5 | at 1.25 while the ride is smooth. Chosen |
| --- | --- | --- | --- |
| 8 | 1,573, 1,433 | 1,502, 1,405 | 1,560, 1,439 |
| 16 | 1,092, 553 | 1,224, 1,272 | 1,182, 1,088 |

So a mild strain no longer splits the site, and a heavy one splits it up to a second later. Always waiting for 1.25 collapsed one run to 553 m, and cost a model that does not batch a twentieth of its fresh share.
With pods a split costs nothing: 1,581 m against 1,577 at 8 times slower, and 1,570 against 517 at 24.

## What failed

- **Holding frames while the line is down,** to send the newest when it returns: 36 m against 34 for 100 ms, and 99 against 67 for 300 ms.
- **Sending the same frame again** once an offer shows it lost: 27.5 m against 29.6, which is noise. The robot's next frame is at most 66 ms away, and gives a longer lease.
- **Trusting a ticket's call after a cut.** The call had been lost, and the standby waited for it: 24 m against 18. A relay that is about to close now first takes such calls out of the tickets.
- **An unanswered hail alone as proof of a cut.** On a full path, hails wait behind the relay's own requests, and robots moved back and forth. The server must now also owe an offer, which comes the other way.
- **Dating a silence from the oldest unanswered hail.** One dead pod beside quiet ones then counted as a dead line, and kept its robots for 1.2 s.
- **Hailing every lone GPU whose call runs long.** That is each call's tail, and says nothing while others are heard.
- **Believing a robot's first frame after a takeover.** It had met the rush of its whole cell, so the robot seemed too late, and stood for 2 s. That frame now counts for at most 40 ms more than its camera takes.
- **Measuring a stall by how late the timer came.** That saw a third of each stall, and robots took 3.5 s to leave. It now counts from the relay's last work.
- **Closing 40 ms sooner,** by counting a hailed server as missed once it owes an offer ([patch](paths/close-sooner.patch)). A cut from all lone GPUs cost 18 m against 22, but a robot moved back and forth on a full path.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### When a line or a relay fails

A relay *hails* a server whose answer or offer is overdue, every 20 ms, and the server replies at once. A relay that misses a quarter of its slots or more also asks the other relays what they hear.

| fault | what happens |
| --- | --- |
| The site's line is down, for up to 1.2 s. | No relay hears a server, so the robots stay. Their relay keeps its servers, turns and credit, and blames no server or robot for the calls that were lost. The robots drive on as soon as the line is back. |
| The line is down for longer. | The relay gives its servers up, and status says that it has none. The robots start again in turns. |
| One relay is cut off from a zone, or from all servers. | Another relay hears what that relay misses, so the robots are sent there, about 150 ms after the cut. |
| A relay dies, or is drained. | The standby has been following its batch size and ride. Each robot's ticket names its turn and the call that is under way, whose answer the standby gets from the server. For 1.2 s the standby ends no turn, while the slots follow. |
| A relay's machine stalls, for over 5% of its time. | If another relay stalls under a quarter as much, the robots move there within about 3 s. If all stall, the robots stay. |
