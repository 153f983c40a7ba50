#include "relay/peers/desk_handler.h"

#include <algorithm>

namespace leash::relay {
namespace {

using wire::GazeReport;

constexpr Duration kRobotIsSilentAfter = 3s;
constexpr Duration kPictureIsUselessAfter = 2s;
constexpr std::size_t kMostQueued = 50;

RobotLink* find_robot(Parts& parts, const Seat& seat, const std::string& name) {
  RobotLink* robot = parts.fleet.find(name);
  return robot != nullptr && Marshal::commands(seat.site, robot->site) ? robot : nullptr;
}

// Holds bind a person too, so a robot must have every order that this relay has for it.
std::string obstacle_to_driving(const Parts& parts, const RobotLink& robot) {
  if (!parts.marshal.may_free_robots(robot.site)) {
    return "its relay lets nobody drive until it has caught up, and a server or another relay has "
           "told it which keys are withdrawn";
  }
  // The takeover itself is one.
  if (robot.orders.says_held || robot.orders.holds_anywhere > 1) return "an order holds it";
  return robot.orders.is_informed ? "" : "it has yet to confirm its orders";
}

GazeReport::Finding look_for(Instant now, const Parts& parts, const Seat& seat,
                             const RobotLink* robot) {
  // One that does not steer may not know that this operator's key is withdrawn.
  if (!parts.marshal.steers(seat.site)) return GazeReport::NOT_READY;
  if (robot == nullptr)
    return parts.replica.knows_the_robots(now) ? GazeReport::UNKNOWN_ROBOT : GazeReport::NOT_READY;
  if (now - robot->heard() > kRobotIsSilentAfter) return GazeReport::SILENT;
  return robot->attached() ? GazeReport::PASSED_ON : GazeReport::STANDBY;
}

void tell_queue(Instant now, Parts& parts, Seat& seat, const wire::Gaze& gaze) {
  if (!parts.marshal.steers(seat.site)) return;
  std::vector<GazeReport::Waiting> waiting;
  const auto add = [&](const std::string& name, Instant heard, const wire::Plea& plea) {
    GazeReport::Waiting& entry = waiting.emplace_back();
    entry.set_robot(name);
    *entry.mutable_plea() = plea;
    if (now - heard > kRobotIsSilentAfter) entry.set_silent_s((now - heard) / 1s);
  };
  for (const RobotLink& robot : parts.fleet.robots()) {
    if (robot.plea() != nullptr && find_robot(parts, seat, robot.name) == &robot)
      add(robot.name, robot.heard(), *robot.plea());
  }
  for (const auto& [name, robot] : parts.fleet.stranded()) {
    if (Marshal::commands(seat.site, robot.site)) add(name, robot.heard, robot.plea);
  }
  // Silent robots must not crowd out those that a person can help.
  std::ranges::stable_sort(waiting, std::greater(), [](const auto& one) {
    return std::pair(one.silent_s() == 0, one.plea().waited_s());
  });
  waiting.resize(std::min(waiting.size(), kMostQueued));
  wire::Envelope answer;
  GazeReport& report = *answer.mutable_gaze_report();
  report.mutable_queue()->Add(waiting.begin(), waiting.end());
  for (const std::string& name : gaze.missed()) {
    const RobotLink* robot = find_robot(parts, seat, name);
    if (look_for(now, parts, seat, robot) == GazeReport::PASSED_ON &&
        robot->telemetry() != nullptr && robot->plea() == nullptr) {
      report.add_queue()->set_robot(name);
    }
  }
  seat.channel.send(answer);
}

void pass_on_gaze(Instant now, Parts& parts, Seat& seat, wire::Envelope& message) {
  wire::Gaze& gaze = *message.mutable_gaze();
  seat.courier.on_intake(now, gaze.intake());
  RobotLink* robot = find_robot(parts, seat, gaze.robot());
  wire::Envelope answer;
  GazeReport& report = *answer.mutable_gaze_report();
  report.set_desk(gaze.desk());
  report.set_finding(look_for(now, parts, seat, robot));
  if (robot != nullptr && report.finding() != GazeReport::NOT_READY)
    report.set_silent_ms((now - robot->heard()) / 1ms);
  // A standby notes the desk too, so that pictures flow as soon as the robot arrives.
  seat.watched = report.finding() >= GazeReport::STANDBY ? gaze.robot() : "";
  seat.watched_at = now;
  if (report.finding() == GazeReport::PASSED_ON) {
    report.set_obstacle(obstacle_to_driving(parts, *robot));
    gaze.set_by(seat.name);
    gaze.clear_intake();
    robot->channel.send(message);
  }
  seat.channel.send(answer);
}

void pass_on_plan(Instant now, Parts& parts, const Seat& seat, wire::Envelope& message) {
  wire::Plan& plan = *message.mutable_plan();
  RobotLink* robot = find_robot(parts, seat, plan.robot());
  if (robot == nullptr) return;
  const wire::Order* order =
      parts.marshal.gazette(now, robot->site).book().find(orders::Id{plan.takeover()});
  if (order == nullptr || !orders::takes_over(*order, robot->name) ||
      order->given().by() != seat.name || !obstacle_to_driving(parts, *robot).empty()) {
    return;
  }
  plan.set_person(seat.name);
  if (parts.options.on_plan) parts.options.on_plan(plan);
  robot->channel.send(message);
}

}  // namespace

bool on_desks_message(Instant now, Parts& parts, Seat& seat, wire::Envelope& message) {
  // Whatever a desk sends goes on over the robot's radio.
  if (message.ByteSizeLong() > wire::kMaxDatagramBytes) return false;
  if (message.has_gaze()) {
    message.gaze().robot().empty() ? tell_queue(now, parts, seat, message.gaze())
                                   : pass_on_gaze(now, parts, seat, message);
  } else if (message.has_plan()) {
    pass_on_plan(now, parts, seat, message);
  } else {
    return false;
  }
  seat.heard = now;
  return true;
}

bool show_sight(Instant now, Seat& seat, const RobotLink& from, wire::Envelope& message) {
  if (seat.watched != from.name || !seat.watches(now)) return false;
  // A newer picture will come before the line has room for this one.
  if (message.sight().has_picture() && seat.courier.backed_up()) return true;
  message.mutable_sight()->set_robot(from.name);
  seat.courier.send(now, seat.channel, message, now + kPictureIsUselessAfter);
  return true;
}

}  // namespace leash::relay
