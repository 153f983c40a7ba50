#include "lab/sim/simulate.h"

#include <memory>
#include <vector>

#include "lab/records/folder.h"
#include "lab/sim/relay_machine.h"
#include "lab/sim/robot_machine.h"
#include "lab/sim/server_machine.h"

namespace leash::sim {
namespace {

// For robots to come to rest and close their logs.
constexpr Duration kWindDown = 2500ms;

class Simulation {
 public:
  Simulation(const lab::Scenario& scenario, const std::filesystem::path& dir,
             records::Writer& records, Onlooker& onlooker)
      : site_{scenario, dir, records, onlooker} {
    for (const lab::RobotGroup& group : scenario.robots) pictures_.emplace_back(group.frame_bytes);
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      machines_.push_back(make_machine(node));
    }
  }

  Result<> run() {
    const lab::Scenario& scenario = site_.scenario;
    for (const lab::FaultEvent& event : scenario.timeline) {
      site_.agenda.run_until(event.at);
      apply(event);
    }
    site_.agenda.run_until(scenario.end());
    for (const auto& machine : machines_) machine->retire();
    site_.agenda.run_until(scenario.end() + kWindDown);
    for (const auto& machine : machines_) {
      if (Result<> finished = machine->finish(); !finished) return finished;
    }
    return {};
  }

 private:
  std::unique_ptr<Machine> make_machine(NodeIndex index) {
    const lab::Node& node = site_.scenario.nodes[index];
    if (node.role == wire::Role::kRelay) return std::make_unique<RelayMachine>(site_, index);
    if (node.role == wire::Role::kServer) return std::make_unique<ServerMachine>(site_, index);
    return std::make_unique<RobotMachine>(site_, index, pictures_[node.group]);
  }

  void apply(const lab::FaultEvent& event) {
    const lab::Fault& fault = site_.scenario.faults[event.fault];
    for (NodeIndex node = fault.target.first; node < fault.target.end; ++node) {
      site_.records.write(records::Fault{event.at, event.fault, std::string(name_of(fault.kind)),
                                         site_.scenario.nodes[node].name, !event.made});
      machines_[node]->on_fault(fault.kind, event.made);
    }
  }

  Site site_;
  std::vector<lab::Picture> pictures_;  // One for each group of robots.
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace

Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir) {
  Onlooker nobody;
  return simulate(scenario, dir, nobody);
}

Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir,
                  Onlooker& onlooker) {
  return records::create_folder(dir, scenario.text)
      .and_then([&] { return records::Writer::open(dir, "sim", records::Delivery::kBuffered); })
      .and_then([&](records::Writer records) {
        return Simulation(scenario, dir, records, onlooker).run().and_then([&] {
          return records.close();
        });
      })
      .and_then([&] { return records::seal_folder(dir); });
}

}  // namespace leash::sim
