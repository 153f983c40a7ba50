# Keeping customers to their plans

Area: pacing. Status: current.

A customer whose demand quadruples must cost the others under 2%. Hubs had only robots' weights, so a site that grew from 100 robots to 400 took a quarter of the others' metres.

## The rule

A site's plan is the sum of its keys' weights, each counted up to 1, in robots that drive at once. Beyond its plan a site is rationed as on a full radio cell, to its plan and its part of what is spare.
The hub leaves its waiting robots out when it sizes batches, chooses the ride and asks for credit. Weights are scaled so that each site weighs what it may drive.

| option | why not |
| --- | --- |
| equal shares for sites | The largest site is cut first, whoever grew. |
| scaling weights alone | The others lost 5.3% in a prototype, against 6.3% with nothing. All robots still took turns, and the ride went rough for all. |
| a plan learnt from the site's past | It is lost with a hub, and takes each morning's start for a surge. |
| one number for the site, in its keys | Hubs in three zones would have to agree on how to divide it. Parts that come with each key add up by themselves. |

So the vendor states the plan. A site whose keys all have the default weight of 1 is within its plan even when all of its robots drive, and the pool must be sized for that.

## What each part gains

Six shops of six robots share two pods with a customer that grows from 20 robots to 80, with a plan of 20. All figures are simulated, and give the change in the others' metres.

| | 80 robots, four of weight 1,000 | 80 robots at two hubs | 20 robots that need four times the calls |
| --- | --- | --- | --- |
| no plans, 6 GPUs | -23% | -11% | -19% |
| spare slots up to 85% of the pod's credit | -11% | -11% | -3.6% |
| up to 65% | -3.6% | -3.5% | -1.0% |
| up to 55% | +0.8% | +0.4% | +1.4% |
| the same, after pods changed how long a row waits | passed | -2.5% | -2.2% |
| and a fifth kept back for starts, on four seeds | +1.0% | +0.7% | +0.6% |
| the same, on 8 GPUs | 0.0% | -1.1% | 0.0% |

- **Credit is not slots.** A pod with time to spare lends a fifth more than it has, so 85% of its credit is all of it.
- **Idle slots are not free.** The others spend them on denser strides, which are worth 3% of their speed. So a customer beyond its plan starts to take turns when turns book two thirds of the pool, which is then about 85% busy.
- **Short turns cost more than they book,** by 9 to 13% in the estate. The customer pays for that: with four times its robots it drives 18 to 28% less than it did within its plan.
- **The price of a plan** is what the other sites' robots need in the mean. The median site's need was tried first. That site is a shop with a slow camera, so a customer with dear robots took 22% more than before, and cost the others 2.6%.
- **A dear robot beyond its plan is never the sample** by which a hub chooses batches. With lone GPUs it had turned the ride rough for all, at a cost of 4.7%.

A robot whose program is changed could attach to several hubs at once, and bring its key's part of the plan to each. That was not tested.
