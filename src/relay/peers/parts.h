// The parts of a relay, on which the handlers of its peers' messages work.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "relay/cluster/fitness.h"
#include "relay/cluster/mesh.h"
#include "relay/cluster/overload.h"
#include "relay/cluster/stalls.h"
#include "relay/cluster/supply.h"
#include "relay/counts.h"
#include "relay/orders/marshal.h"
#include "relay/plans/delivery.h"
#include "relay/plans/shadows.h"
#include "relay/relay.h"
#include "relay/robots/fleet.h"
#include "relay/scheduler/scheduler.h"
#include "relay/servers/pool.h"

namespace leash::relay {

struct Parts {
  // The scheduler calls `tell` when a robot must hear of a change at once.
  Parts(Instant now, Options given, wire::Network& network, std::uint64_t seed,
        std::function<void(Instant, RobotLink&)> tell)
      : options(std::move(given)),
        mesh(options.name, options.address, options.http, options.relays, network, seed),
        hubs(options.name, options.address, options.http, options.hubs, network, seed,
             wire::kEstate),
        fleet(network),
        pool(network),
        scheduler(fleet, pool, counts, options.max_wait, options.ride, seed, std::move(tell)),
        delivery(fleet, pool, counts, options.on_plan),
        replica(now, options.name, options.orders, mesh, network),
        voting(now, options.name, options.hubs, options.orders.catch_up == CatchUp::kAlone,
               options.estate_orders, estate, hubs, network, seed) {}

  Options options;
  Counts counts;
  Mesh mesh;
  Mesh hubs;  // Of the whole estate, under its keyring. It has no links unless this is a hub.
  Fleet fleet;
  Pool pool;
  Scheduler scheduler;
  Delivery delivery;
  Shadows shadows{fleet, pool};
  Fitness fitness;
  Overload overload;
  Supply supply;
  Stalls stalls;
  Instant running_wanted_until = Instant::min();  // By some server's model.
  Replica replica;
  EstateBooks estate{options.estate_orders};
  Voting voting;
  Marshal marshal{replica, estate, voting, fleet, pool};
};

}  // namespace leash::relay
