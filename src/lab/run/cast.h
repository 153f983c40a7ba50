// What each process of a run does. By default, the shipped nodes on their shipped hosts.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/records/writer.h"
#include "lab/run/station.h"
#include "ops/http.h"
#include "server/model.h"

namespace leash::lab {

// Each returns once its node has finished cleanly.
Result<> run_robot(Station& station);
// It serves its state on `http`, unless that is null.
Result<> run_relay(Station& station, const ops::Port* http = nullptr);
Result<> run_server(Station& station);

// The witnesses of a run. Each runs until SIGTERM, which must be blocked.
// Moves one machine's robots, and records what reached their motors.
Result<> run_physics(const Site& site);
// Tells when the machine itself held threads up. It runs no code of a robot.
Result<> run_bare_timer(const Site& site);
// Stands in for its part of the radios and lines, and records their use.
Result<> run_carrier(const Site& site, std::size_t index);

// The same robot on another network. `drive` is to hand it that network's events from then on.
Result<> run_robot_over(Station& station, wire::Network& network,
                        const std::function<void(wire::Node&)>& drive);
// The scenario's model for this server, on its loop. Put a RecordedModel in front of it.
Result<std::shared_ptr<server::Model>> open_model(Station& station);
// For what a relay or a server has to record before it sends.
Result<records::Writer> open_records(const Station& station);

struct Cast {
  using NodeMain = std::function<Result<>(Station&)>;
  // A further process, which starts before the nodes and is killed after them. It must not end.
  struct Extra {
    std::string name;
    std::function<Result<>(const Site&)> main;
  };

  NodeMain robot = run_robot;
  NodeMain relay = [](Station& station) { return run_relay(station); };
  NodeMain server = run_server;
  std::vector<Extra> extras;
};

// The shipped nodes, and a process that serves the live page of this machine's relays on `page`.
Result<Cast> cast_with_live_page(const Scenario& scenario, const ops::Port& page);

}  // namespace leash::lab
