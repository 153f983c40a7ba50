# Sending again what was lost

Area: networks. Status: current.

Figures are simulated. *The site* is that of `bench/faults.py --pod 10`: 200 robots, of which about 130 move, on 13 GPUs in two pods. Its *everyday* has roams and fades, and no fault.
*The small site* is that of `tests/media/losses_test.cpp`: 36 robots on a pod of 4. Jolts are for each metre, and stops for each 100 m.

## The problem

[Parity](parity.md) began from the belief that nothing late is worth sending again. That holds for a model of 350 ms. A smooth ride on a quick model has 50 ms to spare, and its next plan is 266 ms away.
So one lost packet of a plan or an answer stopped a robot. The site had 1.65 stops every day, and lost 67 m in 12 s when 3% of its line's packets were lost. The estate had 4.4 stops.

A trace of each gap in a lease, beside the robot's frames, calls, plans, fades and roams, gave the causes below.

## What was built

| lost | rule | where |
| --- | --- | --- |
| a plan or an answer | It goes again every 20 ms until a receipt names it. | `wire/transport/repeater` |
| a request | An offer shows that a later one has come. The call is no longer counted on, a young frame goes again, and nobody is blamed. | `ServerLink::take_missing` |
| a frame | A deaf robot asks its relay every 21 ms, not every 100. An echo that shows the loss allows one more frame. | `robot/frames` |

Receipts were already a message, for frames in parts, so the wire is unchanged. A node repeats nothing to a peer that has never sent one for such a message.

## Results

These are means of seeds 6311 to 6314, which nothing was tuned on, at 23194552. That build also has other work on pods and lines. No promise broke. *Before* is 82862f87, on seeds 1 to 4, or 1 and 2 for the faults.

| the site | before | now | aim |
| --- | --- | --- | --- |
| everyday, 13 GPUs: jolts; stops | 0.111; 1.65 | 0.098; **0.91** | 0.11; 0.7 |
| everyday, 24 GPUs | | 0.045; **0.58** | 0.05; 0.5 |
| 3% of packets are lost: metres lost | 67 | 1.2 | 7 |
| the route is 40 ms longer: metres lost; longest gap | 121; 2.5 s | **131; 3.7 s** | 120; no long stands |

Bold figures miss their aim. The longer route cost 194 m on seeds 1 to 4. Real processes have not confirmed any of these.

## Each change by itself

These are means of seeds 1 to 4, on which the rules were chosen, on a build with a switch for each. A cell has the fresh share, and the stops.

| small site | 40 ms fades, every 2 s | 200 ms roams, every 2 m | 3.3% loss on the line | the line drops 15 ms in each 310 |
| --- | --- | --- | --- | --- |
| before | 0.984; 0.71 | 0.912; 10.4 | 0.975; 1.08 | 0.828; 29 |
| plans go again | 0.995; 0.17 | 0.935; 1.58 | 0.969; 0.90 | |
| and a deaf robot asks sooner | 0.996; 0.17 | 0.946; 0.26 | | |
| not built in: it keeps its newest frame | | 0.955; 0.00 | | |
| answers go again too | 0.996; 0.17 | | 0.995; 0.04 | 0.929; 4.1 |
| and a missing request is replaced | 0.996; 0.17 | | 0.999; 0.00 | 0.968; 0.7 |
| and nobody is blamed for it (12 seeds) | | | | 0.995; 0.00, from 0.957; 1.4 |

- **On the site,** plans took everyday stops from 1.65 to 1.17, and answers with requests to 0.85.
- **At 3% loss** the site lost 4.9 m with answers repeated, 5.2 with answers sent twice at once, 1.9 with both, and none with requests too.
- **One more frame after an echo** matters only in a cell with no room for blind retries. At 25 places of the estate's kinds it took stops in fades from 78 to 57.
- **A young frame's second call** took the jolts that lost requests cause from 101 to 12. Allowed for up to 45 ms, it did worse than the next frame on the small site (0.955 against 0.966), so the limit is half a period.

**Costs.** The GPUs' busy share did not move (0.899 and 0.898). Plans' receipts take the site's cells from 25.9% to 26.5% of their time, and the rest adds 0.2. A relay reads one more packet for each plan, and sends one for each call.
That took a fifth of the metres of a relay that was 100 times too slow, so a relay that throttles a peer does without receipts.

## Two changes that gain, and are not built in

Neither has been through all of the checks.

- **[A cut-off robot keeps its newest frame](paths/kept-frame.patch),** and sends it on the first echo. The site's jolts fell from 0.088 to 0.081, and its stops stayed. The robot encodes up to seven frames that it never sends.
- **[A server's new tier starts with the old one's batch size and ride](paths/tier-follows.patch).** A route that grows 40 ms longer then costs the site 151 m, not 194. With it, seed 33 of the search recovers slowly, on servers that do not batch. Try it for pods alone.

## Options not taken

- **The robot asks for a late plan,** as a prototype did. It cannot tell a lost plan from a slow model, so a late pool would have every robot asking at 50 Hz. A receipt costs the same however late the model is.
- **The standby passes its copy of each answer on.** It needs a second relay, and the copy crosses the same line at the same moment.
- **Calling again whatever an offer does not list** took the estate's fresh share to 0.62 in a prototype. That was not traced. Here a call counts as missing only if no offer has ever listed it, and a later request has arrived.
- **Sending the lost frame itself again** gained nothing (0.109 jolts against 0.100). By then the camera has a newer one.
- **Sending frames blind while deaf** had more stops than waiting for an echo (139 against 123, in four runs).
- **Giving up a call at 1.1 times its usual time** halved the stops of tail calls, and added a fifth to all jolts, since a full pool refused more.
- **Never putting a frame off for the air's calendar** saved a sixth of the jolts at first, and nothing once pods' waits had changed.
- **Spending spare GPUs on a shorter stride** was not built. With GPUs to spare, nearly all of the stops that are left are roams of a second.

## What stands in the way

**Everyday stops.** Of 121 in four runs of the site with both patches (0.81), 76 were roams of 1 s, which no lease outlasts. That is 0.5 by itself. 27 were roams of 300 ms, 16 came from the pool, mostly calls of over 200 ms, and 2 were fades.

**A route that grows 40 ms longer.** Its pods move to a new tier, which begins with batches of one, so most turns end for 2 s. The patch above mends that, and leaves two causes.

- Over half of the turns still end for 0.6 s, with slots to spare. The likeliest cause is that the line's booking takes the longer round trip for a queue, until less load fails to shorten it. Carrying prospects over to the new tier changed nothing.
- A smooth ride then needs a shorter stride, for which the pool is a tenth short. `ride = "auto"` has that tenth take turns, and a turn's gap is at least 3 s. With `"furthest"` the site lost 62 m against its own rougher twin, and nobody stood for over 1.3 s.

**A route that is 30 ms longer in every other second,** for ten robots on one GPU. They drive 189.5 m with the short route and 181.5 with the long, so the fault allows 185. They drive 142, which is 77%.
Each change of route makes some calls late against the learnt path. The tier's tail grows, batches of three no longer seem smooth, and the relay gives seven or eight robots batches of one.
Yet they have 2.2 jolts. With `"furthest"` they drive 169, or 91%. The mend is for `"auto"` to leave a smooth ride that it does not deliver.

## A wrong guess

The first trace blamed the remaining stops on lost frames. Most were frames that the robot was not allowed to replace: a cell with under 30% of its air left grants one, and a roam used up all three of any other grant.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What is lost goes again

A smooth ride has about 50 ms to spare, and the next plan is a whole stride away. So no node waits for that plan.

| lost | what happens | unless |
| --- | --- | --- |
| a plan | The relay sends the plan again every 20 ms, until the robot's receipt comes or the plan could no longer drive. | the robot is held, or has a new task or relay |
| an answer | The server does the same, until the relay's receipt comes. A path that loses over 0.2% of its packets gets each answer twice at once. | |
| a request | The server's next offer shows the gap. The relay sends the frame again if it is under half a frame period old, and otherwise asks for the next. No server is blamed. | the site's line is full |
| a frame | The robot asks its relay every 21 ms. Its next frame leaves once an echo shows that the radio works, and that the last frame never came. | |

For example, a robot's radio fades for 60 ms just as its plan leaves the relay. The fourth copy arrives, and the robot brakes for 10 to 30 ms. Without copies it would stand for a quarter of a second.

A copy gains a plan no time: the robot judges it by its frame's age, as it does the first. Receipts take about 0.7% of a cell's air for eight robots.
A [busy relay](../docs/relay-cost.md#overload) neither sends receipts nor gets them, so its plans and answers go only once or twice.
