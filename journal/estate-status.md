# Status of an estate

Area: status. Status: current.

## The problem

Each zone was watched as a site of a region. A robot that moved to another zone was then missing in the first, an order's names fit no robot there, and zones with unnamed keyrings raised false warnings.
Nothing grouped robots by customer. A customer could see nothing at all, since the hubs' HTTP has no login.

## The vendor

| option | verdict |
| --- | --- |
| A monitor for each zone, and a merge of their robots | Every rule about missing robots and orders would need a second form. |
| A monitor for each customer | 2,000 registries, each of which judges the same servers. |
| All hubs as one cluster. Chosen | A hub lists every zone's hubs in its directory, so the rules for a site's relays apply as they are. Only two go by zone: keyrings must agree, and a hub with no robots may be cut off. |

Sites rank by their robots that are out of work, and then by that share. By share alone, each one-robot shop would come before a warehouse with 60 robots down.

One round of 54 made-up hubs, 8,000 robots and 2,000 orders took 0.9 s to judge on a loaded machine, most likely in matching each order against each robot. Real hubs were timed only up to four.

## A customer

| option | verdict |
| --- | --- |
| A page for each customer at the vendor's watcher | It needs user accounts, which Leash does not have. |
| A token for the hubs' HTTP | That port would have to be public, and has no TLS. |
| The operator's link. Chosen | The key already names the site. The hub's sampler publishes each site's robots, and the loop only copies that answer. The same judge runs on the customer's machine. |

An answer is built by adding the site's robots to an empty state, and not by removing the rest, so a new field leaks nothing by default.

## Metrics

No series is labelled by customer. Three name robots that need attention, and so grew with the fleet. In an estate each keeps its worst 100.
