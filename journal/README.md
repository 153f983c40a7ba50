# The journal

Each note records one design decision: the problem, every option that was tried, and why one was
chosen. Its figures and file names are those of its day. [The manual](../README.md#documentation)
describes today's product. [bugs](bugs/README.md) has a note for each kind of bug, and
[paths](paths) has the code of designs that lost.

## Bases

| note | status |
| --- | --- |
| [A bench test that drives the wheels](base-test.md) | current |
| [A keeper waits for no tick](starts-between-ticks.md) | current |
| [Python without the interpreter in the motor loop](python.md) | current |
| [Resting a base that only knows a timeout within 300 ms](timeout-bases.md) | current |
| [The deadline in the stamp](deadline-in-the-stamp.md) | current |
| [The keeper: the motor controller's half of the promises](keeper.md) | current |
| [Timing real stops from odometry](timed-stops.md) | current |

## Batches

| note | status |
| --- | --- |
| [A known row in every batch](known-row.md) | current |
| [Checked batches](checked-batches.md) | current |
| [What a GPU's restart costs](restarts.md) | current |
| [Batches of a model that names its loads](named-loads.md) | replaced by [checked-batches.md](checked-batches.md) |

## Blame

| note | status |
| --- | --- |
| [Finding a robot that takes GPUs down](strikes.md) | current |
| [One breaker, one budget, one account](one-breaker.md) | current |
| [Whose fault a failed call is, and when that is forgotten](blame.md) | replaced by [one-breaker.md](one-breaker.md) |

## Building

| note | status |
| --- | --- |
| [A test run of under fifteen minutes](quick-tests.md) | current |
| [Building on the computers that robots have](robots-computers.md) | current |
| [Passing errors on](passing-errors-on.md) | current |
| [What `./dev test` costs](test-cost.md) | current |
| [When the sanitizers' long runs start](long-runs-order.md) | current |

## Cameras

| note | status |
| --- | --- |
| [Frozen parts of a JPEG](frozen-parts.md) | current |
| [Raw cameras](raw-cameras.md) | current |
| [Whole pictures: count the blocks](whole-pictures.md) | current |

## Figures

| note | status |
| --- | --- |
| [How long each command takes](command-times.md) | current |
| [Leash against a dynamic batcher behind a load balancer](batcher-peer.md) | current |
| [Making the peers as strong as they can be](peers.md) | current |
| [Old against new, on the main job](old-against-new.md) | current |
| [The whole estate as real processes](estate-on-machines.md) | current |
| [What a robot's process costs](robot-cost.md) | current |
| [Where the time goes: the baseline](where-the-time-goes.md) | current |
| [Figures from 0.3.0 until just before 0.5.0](figures-0.4.0.md) | history |
| [Figures of 0.5.0](figures-0.5.0.md) | history |
| [The baseline](baseline.md) | history |
| [The figures of 0.2.0](figures-0.2.0.md) | history |
| [The final figures](final-figures.md) | history |

## Guard

| note | status |
| --- | --- |
| [A command carries two deadlines](two-deadlines-on-a-command.md) | current |
| [A shorter step in place of a longer wait](short-steps.md) | current |
| [Slack in place of making up](slack.md) | current |
| [Splitting the guard into a Lease and a Pacer](lease-and-pacer.md) | current |
| [Stalls, and the broken promises that had no records](stalls.md) | current |
| [The blend, the renewal, and one sync for each plan](blend-and-renewal.md) | current |
| [The eased stop](eased-stop.md) | current |
| [Two limits on a plan's age](two-expiry-settings.md) | current |
| [What stolen host time costs](stolen-time.md) | open |
| [Milliseconds on a real board](milliseconds.md) | replaced by [slack.md](slack.md) and [blend-and-renewal.md](blend-and-renewal.md) |

## Hubs

| note | status |
| --- | --- |
| [A hub on a slow machine stands aside](sick-hubs.md) | current |

## Keys

| note | status |
| --- | --- |
| [A keyring cut short](keyrings.md) | current |
| [Forward secrecy, and what a flood of handshakes may cost](forward-secrecy.md) | current |
| [Keys fail closed after a restore](keys-fail-closed.md) | current |
| [Keys for 2,000 customers, on hubs that are never told of them](estate-keys.md) | current |
| [Keys for sites](site-keys.md) | current |

## Lab

| note | status |
| --- | --- |
| [A bench for a real GPU](real-gpu.md) | current |
| [Checking 0.6.0 from outside](release-from-outside.md) | current |
| [Checking a deployed estate from outside](estate-from-outside.md) | current |
| [Checking a deployed region from outside](region-history.md) | current |
| [Checking from outside](outside-check.md) | current |
| [Does the simulator predict real processes?](sim-against-real.md) | current |
| [One host for the robot, and processors that take time](one-host.md) | current |
| [One scenario on many machines](real-machines.md) | current |
| [Places, lines and paths in the lab](places.md) | current |
| [Pods in the lab](pods-in-the-lab.md) | current |
| [Shared radios in the lab](shared-radios.md) | current |
| [Sizing a pool by simulating a sample](capacity.md) | current |
| [The audit states rules, and reads one robot at a time](audit.md) | current |
| [The lab's records](record-codec.md) | current |
| [The physics reads stamped commands from shared memory](lab-physics.md) | current |
| [The search for faults](search.md) | current |
| [The simulator's speed](simulator.md) | current |
| [What faults cost real processes](faults-on-real-processes.md) | current |

## Library

| note | status |
| --- | --- |
| [A trained policy in the repository, and a sandbox](worked-example.md) | current |
| [The ROS 2 bridge](ros-bridge.md) | current, but its rules for orders are replaced by [ros-orders-by-name.md](ros-orders-by-name.md) |

## Logs

| note | status |
| --- | --- |
| [A log folder must outlast a power cut, unless the hardware is pretend](pretend-hardware.md) | current |
| [A log's verdict comes from its bytes](log-verdicts.md) | current |
| [Log the commands before they are given](write-ahead-schedule.md) | current |
| [One archive for 20,000 robots](archive-intake.md) | current |
| [Recording incidents](incidents.md) | current |
| [Recordings, episodes and questions over many logs](recordings-and-episodes.md) | current |
| [The archive](archive.md) | current |
| [The archive takes the open segment too](archive-open-segment.md) | current |
| [The archive's bucket](archive-bucket.md) | current |
| [The log's files](log.md) | current |
| [What a log cannot see of itself](log-gaps.md) | current, but the reader's guesses are replaced by [log-verdicts.md](log-verdicts.md) |

## Models

| note | status |
| --- | --- |
| [A pod sends each GPU's next call ahead](sending-ahead.md) | current |
| [Adapters: one connection for each slot, thrown away when in doubt](model-adapters.md) | current |
| [Fitting plans to the robot](fitted-plans.md) | current |
| [GR00T's adapter, and what each adapter costs](groot.md) | current |
| [Letting the server find out what its model can do](measuring-models.md) | current |
| [Models say what they are](model-identity.md) | current |
| [Models whose answers depend on earlier calls](lagging-models.md) | current |
| [Steering by waypoints that come late](waypoints.md) | current |
| [Telling a model what is running](committed-steps.md) | current |
| [Model calls: whose answer, which version, which row](model-calls.md) | replaced by [model-identity.md](model-identity.md) |

## Networks

| note | status |
| --- | --- |
| [Large messages in parts](parts.md) | current, but its rule for frames is replaced by [one-path.md](one-path.md) |
| [One Path for each link](one-path.md) | current |
| [Parity against none](parity.md) | current |
| [Reordering and light loss on the way to far servers](reordering.md) | current |
| [Sending again what was lost](sending-again.md) | current |
| [Smaller packets, and roaming](packets.md) | current |
| [Stale translations, dropped marks and cut buffers](hostile-middles.md) | current |
| [The transport](transport.md) | current |
| [Two radios under one link](two-radios.md) | current |
| [Which rules of links, relay choice and heartbeats are missed](mechanisms-of-links.md) | current |

## Orders

| note | status |
| --- | --- |
| [A ROS publisher is trusted on evidence alone](ros-counts.md) | current |
| [A speed limit at run time, and tasks that chain](speed-limit-and-chains.md) | current |
| [An order to 400 sites asks only those that have yet to take it](orders-to-400-sites.md) | current |
| [Each change of an estate's voters retires one for good](changing-voters.md) | current |
| [Only the robot knows where it is](positions.md) | current |
| [Operators' orders](orders.md) | current |
| [Orders for 2,000 customers, on hubs in several zones](estate-orders.md) | current |
| [Orders, customers and the archive, tested by someone who did not write them](hubs-from-outside.md) | current |
| [Restraints have owners, and other computers name what they lift](ros-orders-by-name.md) | current |
| [Taking orders by VDA 5050](vda5050.md) | current |
| [Tasks on the robot](tasks.md) | current |
| [Tasks that a dispatcher can trust, holds and sign-offs](tasks-for-a-dispatcher.md) | current |
| [What no relay can know](what-no-relay-can-know.md) | current |
| [What outlasts a restart](restraints.md) | current |
| [When a relay may steer](quorum.md) | current |
| [Which ROS message is an order](ros-orders.md) | replaced by [ros-orders-by-name.md](ros-orders-by-name.md), but for the order of the robot's own nodes |

## Pacing

| note | status |
| --- | --- |
| [A contested slot goes to the robots that would lose most](urgency.md) | current |
| [A smooth ride on a pool that is a little short](ride.md) | current |
| [Booking a customer's line](customers-lines.md) | current |
| [Counting turns, in place of a price](counting.md) | current |
| [Fuller pools, and fewer restarts](fuller-pools.md) | current |
| [Keeping customers to their plans](customers-plans.md) | current |
| [Keeping far slots full](far-slots.md) | current |
| [Lending slots](lending.md) | current, but spreading robots by hash is replaced by [cells.md](cells.md) |
| [Pods: forming batches at the GPUs](pods.md) | current |
| [Where the estate's ride is lost](estate-ride.md) | current, with [estate-scale.md](estate-scale.md) |
| [Why one drawn fleet in a hundred still fails](search-failures.md) | current |
| [Why the whole estate rode worse than a twentieth of it](estate-scale.md) | current |
| [Cadence and lanes](lanes.md) | replaced by [counting.md](counting.md) |
| [Renewing long leases](renewals.md) | replaced by [counting.md](counting.md) |
| [Scheduling by value and price](value-and-price.md) | replaced by [counting.md](counting.md) |
| [Strides](strides.md) | replaced by [counting.md](counting.md) |
| [Turns](turns.md) | replaced by [counting.md](counting.md) |
| [What a lying robot can take](allowance.md) | replaced by [counting.md](counting.md) |

## Radio

| note | status |
| --- | --- |
| [Booking a radio's air, and a site's line](airtime.md) | current |
| [Fewer heartbeats, and as quick a failover](heartbeats.md) | current |
| [Keeping a full cell short of a jam](air-ceiling.md) | current |
| [Thin lines, slow cells and long outages](thin-paths.md) | current |

## Relay

| note | status |
| --- | --- |
| [A hub's cost when lines space packets out](hub-cost.md) | current |
| [A relay with far too many robots](overload.md) | current |
| [A robot's links in an estate of several zones](zones.md) | current |
| [Cells](cells.md) | current |
| [Failover and overload](failover.md) | current, but its answer to overload is replaced by [overload.md](overload.md) |
| [One cluster of 10,000 robots](scale.md) | current, but spreading robots over all relays is replaced by [cells.md](cells.md) |
| [Riding out the faults of relays and of a site's line](riding-out-faults.md) | current |
| [The cost of a relay](relay-cost.md) | current |
| [The robot grants the epochs](epochs.md) | current |
| [The rules for faults, run together](faults-together.md) | current |

## Relay choice

| note | status |
| --- | --- |
| [Alive is not enough](relay-choice.md) | current, with [three-reasons.md](three-reasons.md) |
| [Robots and slots must meet](placement.md) | current |
| [Three reasons to move](three-reasons.md) | current |

## Releases

| note | status |
| --- | --- |
| [Which old nodes must work](old-nodes.md) | current |

## Robot

| note | status |
| --- | --- |
| [Letting a person drive](takeover.md) | current |

## Sites

| note | status |
| --- | --- |
| [Driving the whole region](region.md) | current |
| [Sharing slots between sites](sites.md) | current |

## Status

| note | status |
| --- | --- |
| [A separate watcher, fed over HTTP](watching.md) | current |
| [Green needs evidence](green-needs-evidence.md) | current |
| [Judging a model before it has the fleet](judging-models.md) | current |
| [One verdict, from relays that remember](fleet-verdict.md) | current, but the rule for a slow camera is replaced by [green-needs-evidence.md](green-needs-evidence.md) |
| [One verdict, from what should be there](one-verdict.md) | current |
| [Status of an estate](estate-status.md) | current |
| [What a fault cost](fault-costs.md) | current from "The estimate is deleted"; the rest is history |
| [Why each stated limit stays](stated-limits.md) | current |

## Testing

| note | status |
| --- | --- |
| [A witness decides which trials in real time count](host-witness.md) | current |
| [Did any judge get easier?](judging-the-judges.md) | current |

`tools/journal-index.py` writes this page. Under its title, each note has a line such as
`Area: guard. Status: current.`
