#include "relay/peers/robot_handler.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "relay/scheduler/trials.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

// A robot that says so again within this time has only the one doubt.
constexpr Duration kDoubtLasts = 300ms;
constexpr Duration kBetweenSamples = 100ms;

}  // namespace

bool RobotHandler::on_message(Instant now, RobotLink& robot, wire::Envelope& message) {
  if (message.has_heartbeat()) return on_heartbeat(now, robot, *message.mutable_heartbeat());
  if (message.has_goal()) {
    robot.on_goal(*message.mutable_goal());
    echo(robot, true);
    return true;
  }
  if (message.has_stand_in()) {
    message.mutable_stand_in()->clear_filling();
    robot.channel.send(message);
    return true;
  }
  if (message.has_order_news()) {
    parts_.marshal.on_news(now, robot, message.order_news());
    return true;
  }
  if (message.has_receipt()) {
    robot.courier.on_receipt(now, robot.channel, message.receipt());
    robot.repeater.on_receipt(now, message.receipt());
    return true;
  }
  if (!message.has_frame()) return false;
  parts_.counts.add(Event::kFrameReceived);
  if (robot.on_frame(now, *message.mutable_frame())) {
    robot.attached() ? parts_.scheduler.on_frame(now, robot, parts_.overload.is_late(now))
                     : probe(now, robot, parts_.pool, parts_.counts);
  } else {
    parts_.counts.add(Event::kFrameRefused);
    if (robot.has_news()) echo(robot, true);
  }
  return true;
}

bool RobotHandler::on_heartbeat(Instant now, RobotLink& robot, wire::Heartbeat& beat) {
  const std::uint32_t epoch = robot.last().epoch();
  const std::uint32_t instruction = robot.last().instruction();
  const bool doubted = robot.last().doubts() && robot.heard() > now - kDoubtLasts;
  parts_.marshal.on_heartbeat(now, robot, beat);
  beat.mutable_profile()->set_round_trip_us(wire::to_wire(parts_.overload.round_trip(
      now, Duration(beat.profile().round_trip_us()), Duration(robot.profile().round_trip_us()))));
  if (!robot.on_heartbeat(now, beat)) return false;
  if (robot.last().doubts() && !doubted) on_doubt(now, robot.last().primary());
  if (robot.last().has_sign_off()) parts_.fleet.on_sign_off(now, robot);
  if (robot.attached()) {
    if (robot.last().epoch() != epoch) {
      parts_.counts.add(Event::kAttached);
      robot.note(TimelineEvent::Kind::kAttached, now, 0);
      parts_.fleet.on_attached(robot);
      parts_.scheduler.on_attached(now, robot);
      parts_.delivery.on_attached(now, robot);
    } else if (robot.last().instruction() != instruction && robot.last().chained() == 0) {
      parts_.delivery.recall_before(robot, std::numeric_limits<std::uint64_t>::max());
    }
  }
  if (robot.attached() || robot.last().directory_digest() != 0) {
    const wire::Envelope& its =
        robot.site.empty() ? parts_.mesh.directory()
                           : parts_.mesh.customers_directory(robot.profile().model_version());
    robot.directory_feed.serve(now, robot.last().directory_digest() != its.directory().digest(),
                               its, robot.channel);
  }
  parts_.scheduler.on_heartbeat(now, robot);
  echo(robot, false);
  return true;
}

void RobotHandler::on_doubt(Instant now, std::uint32_t primary) {
  if (!watch_.on_doubt(now, primary)) return;
  parts_.counts.add(Event::kAlarm);
  for (RobotLink& robot : parts_.fleet.robots()) {
    if (!robot.attached() && robot.last().primary() == primary) echo(robot, true, true);
  }
}

void RobotHandler::echo(RobotLink& robot, bool unasked, bool alarm) {
  wire::Envelope message;
  wire::Echo& echo = *message.mutable_echo();
  echo.set_beat_ms(watch_.beat_for(robot) / 1ms);
  echo.set_alarm(alarm);
  parts_.scheduler.describe(robot, echo);
  const bool with_site = parts_.fleet.keeps_with_site(robot);
  echo.set_large_site(!with_site && !robot.site.empty());
  // Robots leave an overloaded relay for a better one. If all are overloaded, they stay put.
  if (parts_.overload.turns_away(with_site ? robot.site : robot.name))
    echo.set_welcome(std::min(echo.welcome(), wire::SCANT));
  // A robot compares only relays that differ in this. All whose calls reach no server are alike.
  constexpr std::uint32_t kNoneReached = 2;
  echo.set_servers(parts_.pool.health.cut_off()
                       ? kNoneReached
                       : static_cast<std::uint32_t>(parts_.pool.digest()) | 1);
  echo.set_broken(parts_.pool.health.broken());
  // A standby makes no calls, so it would never see its servers mend.
  const bool shunned = echo.broken() || robot.cause == wire::TOO_LATE;
  if (shunned && !robot.attached() && parts_.pool.probes.wants_frames(robot.heard()) &&
      robot.heard() - kBetweenSamples >= sample_asked_) {
    echo.set_wants_sample(true);
    sample_asked_ = robot.heard();
  }
  if (!parts_.fitness.open() || !parts_.marshal.steers(robot.site)) echo.set_welcome(wire::CLOSED);
  echo.set_throttle_ms(parts_.overload.throttle_for(robot.channel.link(), echo.in_turn()) / 1ms);
  echo.set_detour_us(wire::to_wire(parts_.supply.detour()));
  echo.set_wants_running(robot.heard() < parts_.running_wanted_until);
  robot.send_echo(message, unasked,
                  parts_.options.uplink == Uplink::kAll && !parts_.overload.sheds() &&
                      parts_.scheduler.airtime().has_room_for_every_frame());
}

void RobotHandler::send_away_if_closed() {
  if (!std::exchange(was_open_, parts_.fitness.open()) || was_open_) return;
  for (RobotLink& robot : parts_.fleet.robots()) {
    if (robot.attached()) echo(robot, true);
  }
}

}  // namespace leash::relay
