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
