// How a scenario sets up the shipped nodes, and what a lab robot's own software does.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "host/robot/control.h"
#include "lab/world/body.h"
#include "lab/world/camera.h"
#include "relay/relay.h"
#include "server/server.h"

namespace leash::lab {

inline host::RobotOptions robot_options(const Scenario& scenario, NodeIndex node,
                                        std::vector<std::string> relays) {
  const RobotGroup& group = scenario.robot_group(node);
  host::RobotOptions options{.name = scenario.identity(node).name,
                             .limits = group.limits,
                             .pin = {group.model_version, group.fallback_version},
                             .priority = group.priority};
  options.relays = std::move(relays);
  options.past_frames = {group.past_frames, group.past_frames_apart};
  for (int view = 0; view < group.views; ++view) options.cameras.push_back(view_name(view));
  return options;
}

inline relay::Options relay_options(const Scenario& scenario, NodeIndex node,
                                    const std::function<std::string(NodeIndex)>& address_of) {
  const auto addresses = [&](const std::vector<NodeIndex>& relays) {
    std::vector<std::string> all(relays.size());
    std::ranges::transform(relays, all.begin(), address_of);
    return all;
  };
  return {.name = scenario.nodes[node].name,
          .address = address_of(node),
          .relays = addresses(scenario.first_relays(node)),
          .hubs = addresses(scenario.first_hubs(node)),
          .max_wait = scenario.relays.max_wait,
          .uplink = scenario.relays.uplink_all ? relay::Uplink::kAll : relay::Uplink::kPaced,
          .ride = scenario.relays.ride,
          .orders = {.lists_operator = !scenario.orders.empty() || !scenario.persons.empty()}};
}

inline server::Options server_options(const Scenario& scenario, NodeIndex node,
                                      std::vector<std::string> relays,
                                      const std::function<std::string(NodeIndex)>& address_of) {
  const ServerGroup& group = scenario.server_group(node);
  server::Options options{scenario.nodes[node].name, std::move(relays), group.slots, group.batch};
  for (NodeIndex gpu = node; gpu < scenario.pod_of(node).end; ++gpu) {
    options.gpu_names.push_back(scenario.nodes[gpu].name);
  }
  options.sites = scenario.sites_of(node, address_of);
  if (!options.sites.empty()) options.home = scenario.places[scenario.nodes[node].place].name;
  return options;
}

inline records::Plan record_of(const wire::Plan& plan, const std::string& relay, Duration at) {
  return {at, relay, BootId{plan.frame().boot()}, Epoch{plan.epoch()},
          FrameNumber{plan.frame().number()}};
}

// When its trip changes. It was last told of trip `told`.
inline void dispatch(host::Control& robot, const RobotGroup& group, std::uint32_t told,
                     const Body& body) {
  if (body.trip() == 0 && group.until_done) return;
  host::Task task{host::TaskId{body.trip()}, body.instruction()};
  if (body.trip() != 0 && group.goal_bytes > 0) {
    task.goal_image = Picture(group.goal_bytes).take(FrameNumber{body.trip()}, {});
  }
  if (group.chain && body.trip() != 0 && told != 0) {
    std::ignore = robot.tasks().queue(std::move(task));
    robot.tasks().finish(host::TaskId{told});
  } else {
    std::ignore = robot.tasks().replace(std::move(task));
  }
  robot.follow_tasks();
}

inline bool gives_orders(const Fault& fault, NodeIndex node) {
  return (fault.kind == FaultKind::kPriority || fault.kind == FaultKind::kPin) &&
         fault.target.contains(node);
}

// The `priority` and `pin` faults that are in force at `time`. Of several, the file's last holds.
inline void heed_orders(host::Control& robot, const Scenario& scenario, NodeIndex node,
                        std::uint32_t trip, Duration time) {
  const auto mine = [&](const Fault& fault) { return gives_orders(fault, node); };
  if (std::ranges::none_of(scenario.faults, mine)) return;
  const RobotGroup& group = scenario.robot_group(node);
  robot::Pin pin{group.model_version, group.fallback_version};
  double priority = 0;
  for (const Fault& fault : scenario.faults) {
    if (!mine(fault) || fault.in_force(time) == 0) continue;
    if (fault.kind == FaultKind::kPin) pin = {fault.model_version, fault.fallback_version};
    if (fault.kind == FaultKind::kPriority) priority = fault.priority;
  }
  robot.set_pin(std::move(pin));
  if (robot.tasks().set_priority(host::TaskId{trip}, priority)) robot.follow_tasks();
}

// Gives it the images of one frame, once `witness` has been given the record of that.
inline void show(host::Control& robot, const RobotGroup& group, const SkewedClock& clock,
                 Picture& picture, const Exposure& exposure, const auto& witness) {
  const Instant captured = clock.read(exposure.at);
  const Instant oldest = captured - group.views_lead;  // When the other cameras fired.
  const FrameNumber number = robot.next_frame();
  witness(
      records::Frame{std::max(exposure.at - group.views_lead, 0us), robot.boot(), number, oldest});
  const std::string& jpeg = picture.take(number, exposure.state);
  for (int view = 0; view < group.views; ++view) robot.add_view(view_name(view), oldest, jpeg);
  robot.set_position(captured, orders::position_in(exposure.state));
  robot.add_frame(captured, jpeg, exposure.state);
}

}  // namespace leash::lab
