# Keeping customers to their plans

Area: pacing. Status: current.

A customer whose demand quadruples must cost the others under 2%. Hubs had only robots' weights, so a site that grew from 100 robots to 400 took a quarter of the others' metres.

## The rule

A site's plan is a number of robots that drive at once, which its keys' weights give. Beyond its plan a site is rationed as on a full radio cell, to its plan and its part of what is spare.
The hub leaves its waiting robots out when it sizes batches, chooses the ride and asks for credit. Weights are scaled so that each site weighs what it may drive.

| option | why not |
| --- | --- |
| equal shares for sites | The largest site is cut first, whoever grew. |
| scaling weights alone | The others lost 5.3% in a prototype, against 6.3% with nothing. All robots still took turns, and the ride went rough for all. |
| a plan learnt from the site's past | It is lost with a hub, and takes each morning's start for a surge. |
| one number for the site, in its keys | Hubs in three zones would have to agree on how to divide it. Parts that come with each key add up by themselves. |

So the plan is what the vendor issued when it made the site: by default, all of those robots at once.

## What holds by default

At first each added key raised the plan, so growth cost the others nothing only if the vendor had thought of `--weight`. Now `leash keys issue` gives added robots the weight that keeps the plan.
A hub counts the least weight of a site's keys for all of them, so the older keys need no change, and weights under 1 no longer rank robots within a site.

| option | why not |
| --- | --- |
| added keys bring no plan | A shop whose first robot is switched off would have none, and its second would stand. |
| the least weight counts for heavy keys too | It took a sixth from a site that had ranked four robots above the rest. |
| refusing to add a robot without `--weight` | It is as safe, but is no default. |

These are on `bench/estate.py --pod 10`, on seeds 2 and 3, with the weights that the commands give, and [a small patch](paths/estate-small-places.patch) that the product lacks. The site's line and cells grow with it.

| demand grows fourfold because | the others' metres |
| --- | --- |
| 25 robots become 100 | -0.8%, +0.3% |
| 100 become 400 | -0.6%, -0.5% |
| the same 100 want to drive for 87% of the time, not 19%, on a pool of 22 GPUs that was sized for the 19% (seed 2) | **-10.5%** |

**No default can mend the last row.** Take two sites with 100 keys each, of which one is mostly idle, on a pool that just carries both. Then the idle one wakes. Keys, demand and pool are now the same whichever of the two it was,
and 2% would require opposite verdicts. Only a memory of the past, or the vendor's word, tells them apart. A memory is lost with a hub, and takes each morning for a surge. A share by keys would not help either: that site has a quarter of the keys.
So a pool that is smaller than the sum of its plans needs `--weight`.

The default has a cost: a second robot at a shop of one halves each one's time in a full pool, until the vendor raises the plan. The command says so.
A customer that could send its old keys to one hub and its new ones to another would get up to 1.75 times its plan for four times its robots. That was not tested.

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

## The test's luck

Two tests compared one run with one run, and failed at -2.1% and -2.5% after changes to pods and hubs. On seeds 1 to 20 those two fleets cost the others nothing: 0.0% and +0.6%, while one run's metres vary by 1.3%.
So a single pair fails about one time in ten with no loss at all. It also passes real losses: 7f75f6b3 loses 3.3% to added robots over those seeds, and nothing on seed 1. The tests now hold the sum of seeds 1 to 4 to the same 2%.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The rules

- **Within its plan,** a site shares the pool with all others. So size the pool for the sum of the plans. In a smaller pool, all sites slow down when more of their robots want to drive.
- **Beyond its plan,** a site's robots all drive while the pool's turns take under about two thirds of it. In a fuller pool they take turns within the plan, and the other customers [lose under 2%](customers-plans.md).
- **A robot that is added later shares the plan.** `leash keys issue` gives its key a lower weight, and says so. A second robot at a shop of one gets 0.5, and each then drives half of the time in a full pool.
  Add `--weight 1` to give the shop a plan of two. A robot that replaces a revoked one takes its place.
- **A robot that needs more calls** than the others' do, as with a very slow camera, uses up more of its site's plan.
- **Weights over 1 rank robots within their site.** Each such key brings the plan one robot, and a task's priority adds nothing.

A hub counts only the robots that it hears. Each key of weight 1 or less brings the plan the least weight among the site's keys. So to raise a plan, issue the lightest keys again with a higher `--weight`. Hubs need no change.
