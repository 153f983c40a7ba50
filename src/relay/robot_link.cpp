#include "relay/robot_link.h"

#include <algorithm>
#include <utility>

#include "guard/limits.h"

namespace leash::relay {
namespace {

constexpr std::size_t kTimelineEvents = 96;
constexpr std::size_t kMaxHeartbeatBytes = 2048;
// Leaves room for a request's labels.
constexpr std::size_t kMaxObservationBytes = wire::kMaxMessageBytes - 1024;
// Longer than a roaming gap, and than two heartbeats of a robot that waits.
constexpr Duration kSilenceInTurn = 350ms;
constexpr Duration kSilenceWaiting = 800ms;
// Above this share of lost packets, what is urgent and small is sent twice.
constexpr double kLossWorthRepeating = 0.002;
constexpr int kWorthTelling = 8;
constexpr Duration kDefaultFramePeriod = 67ms;

}  // namespace

RobotLink::RobotLink(Instant now, wire::Channel link, const wire::Identity& identity)
    : channel(std::move(link)),
      name(identity.name),
      weight(identity.weight),
      timeline(kTimelineEvents),
      heard_(now) {
  last_.set_sent_us(kLongAgo.time_since_epoch().count());
}

bool RobotLink::on_heartbeat(Instant now, wire::Heartbeat& beat) {
  if (beat.standby().size() > wire::kMaxNameBytes ||
      beat.profile().model_version().size() > wire::kMaxNameBytes ||
      beat.ByteSizeLong() > kMaxHeartbeatBytes) {
    return false;
  }
  if (beat.sent_us() < last_.sent_us()) return true;
  heard_ = now;
  if (beat.has_telemetry()) telemetry_.reset(beat.release_telemetry());
  profile_ = beat.profile();
  beat.clear_profile();
  last_.Swap(&beat);
  if (!attached()) return true;
  read_lease(now);
  if (last_.boot() == earlier_wait.boot || advanced_m() >= 1 || last_.instruction() > 1) {
    earlier_wait = {};
  }
  last_.set_waited_ms(last_.waited_ms() + earlier_wait.ms);
  return true;
}

Wait RobotLink::unfinished_wait() const {
  if (!attached()) return earlier_wait;
  const bool waits = last_.motion() != wire::PARKED && last_.motion() != wire::HALTED;
  return {last_.boot(), waits ? last_.waited_ms() : 0};
}

// The robot knows best what it holds: a plan may have been lost, or have come from another relay.
void RobotLink::read_lease(Instant now) {
  const RobotInstant captured =
      last_.leased_capture_us() == 0 ? kLongAgo : to_robot_instant(last_.leased_capture_us());
  const bool plan_on_the_way = now - 2 * Duration(profile().round_trip_us()) - 5ms < planned_at_;
  Lease& granted = outlook.granted;
  if (captured == granted.captured || (captured < granted.captured && plan_on_the_way)) return;
  granted.captured = captured;
  granted.ends = captured + cadence().lease_length;
}

bool RobotLink::on_frame(Instant now, wire::Frame& frame) {
  if (!attached() || frame.epoch() != last_.epoch() || frame.id().boot() != last_.boot() ||
      frame.id().instruction() != last_.instruction() || frame.id().number() <= held.id.number() ||
      (frame.goal_digest() != 0 && frame.goal_digest() != goal_digest) ||
      frame.observation().size() + goal.size() > kMaxObservationBytes) {
    return false;
  }
  // No true answer comes before its frame, and a false one must not shut out those that follow.
  planned_frame_ = std::min(planned_frame_, frame.id().number() - 1);
  held.id.set_boot(frame.id().boot());
  held.id.set_number(frame.id().number());
  held.id.set_instruction(frame.id().instruction());
  held.observation.swap(*frame.mutable_observation());
  held.lease.captured = to_robot_instant(frame.captured_us());
  held.lease.ends =
      held.lease.captured + std::min(Duration(frame.lease_us()), guard::kMaxExpireAfter);
  held.refusals = 0;
  held.has_goal = frame.goal_digest() != 0;
  held.arrived = now;
  held.captured = now - Duration(frame.age_us()) - Duration(profile().round_trip_us()) / 2;
  return true;
}

void RobotLink::drop_stale_frame(Instant now) {
  if (now - held.arrived > guard::kMaxAcceptWithin) std::string().swap(held.observation);
}

void RobotLink::send_echo(wire::Welcome welcome, std::optional<RobotInstant> send_from,
                          Duration respite, bool unasked) {
  wire::Envelope message;
  wire::Echo& echo = *message.mutable_echo();
  echo.set_heartbeat_sent_us(last_.sent_us());
  echo.set_sequence(++echoes_);
  echo.set_welcome(welcome);
  echo.set_credit_ms(static_cast<std::int32_t>(pace.credit_s * 1e3));
  echo.set_epoch(last_.epoch());
  echo.set_level(static_cast<float>(level));
  echo.set_cause(cause());
  echo.set_goal_digest(goal_digest);
  echo.set_in_turn(send_from.has_value() && pace.in_turn);
  if (echo.in_turn()) respite = 0s;
  echo.set_respite_ms(respite / 1ms);
  respite_ = unasked ? std::max(respite_, respite) : respite;
  if (send_from) echo.set_send_from_us(send_from->time_since_epoch().count());
  channel.send(message);
  // A robot that is not sending frames will not ask again for a while.
  if (unasked && !told_send_from_ && channel.outbound_loss() > kLossWorthRepeating) {
    channel.send(message);
  }
  told_send_from_ = send_from;
}

bool RobotLink::accepts(const wire::FrameId& frame) const {
  return attached() && frame.boot() == last_.boot() && frame.instruction() == last_.instruction() &&
         frame.number() > planned_frame_;
}

void RobotLink::send_plan(Instant now, const wire::Envelope& plan) {
  planned_frame_ = plan.plan().frame().number();
  planned_at_ = now;
  channel.send(plan);
  if (channel.outbound_loss() > kLossWorthRepeating) channel.send(plan);
}

void RobotLink::note(TimelineEvent::Kind kind, Instant now, std::uint64_t frame,
                     Instant lease_end) {
  timeline.push_back({.kind = kind,
                      .at = now,
                      .epoch = Epoch{last_.epoch()},
                      .frame = FrameNumber{frame},
                      .lease_end = lease_end});
}

bool RobotLink::is_hopeless(Duration latency) const {
  const Cadence own = cadence();
  return failures_in_a_row >= kWorthTelling || own.overhead + latency * 9 / 10 > own.accept_within;
}

bool RobotLink::asking(Instant now) const {
  return attached() && !allowance.exhausted() && last_.motion() != wire::PARKED &&
         last_.motion() != wire::HALTED &&
         now - heard_ <= (last_.in_turn() ? kSilenceInTurn : kSilenceWaiting) + 2 * respite_;
}

Duration RobotLink::frame_period() const {
  const Duration stated{profile().frame_period_us()};
  return stated == 0s ? kDefaultFramePeriod : std::clamp<Duration>(stated, 1ms, 2s);
}

Cadence RobotLink::cadence() const {
  const Duration expiry = std::min(Duration(profile().expire_after_us()), guard::kMaxExpireAfter);
  return {
      .frame_period = frame_period(),
      .lease_length = expiry - kTickPeriod / 3,
      .accept_within = std::min(Duration(profile().accept_within_us()), guard::kMaxAcceptWithin),
      .overhead = held.arrived - held.captured + delivery() + kTickPeriod / 2};
}

Duration RobotLink::delivery() const {
  return Duration(profile().round_trip_us()) / 2 + Duration(profile().sync_us());
}

Instant RobotLink::deadline() const {
  // Leases end on a tick, which shows where the robot's ticks lie.
  const Duration lease = held.lease.ends - held.lease.captured;
  const Duration accept = cadence().accept_within - guard::kSendTime;
  const auto ticks = std::max<std::int64_t>(1, (lease - accept + kTickPeriod - 1us) / kTickPeriod);
  return held.captured + lease - ticks * kTickPeriod - delivery() * 3 / 5;
}

wire::Cause RobotLink::cause() const {
  if (failures_in_a_row < kWorthTelling) return pace.in_turn ? wire::NO_CAUSE : wire::NO_TURN;
  if (last_failure == Fruitless::kLate) return wire::TOO_LATE;
  return last_failure == Fruitless::kFailed ? wire::MODEL_FAILS : wire::OVER_LIMITS;
}

RobotView RobotLink::view() const {
  return {.name = name,
          .weight = weight,
          .boot = BootId{last_.boot()},
          .epoch = Epoch{last_.epoch()},
          .motion = last_.motion(),
          .in_turn = pace.in_turn,
          .waited = std::chrono::milliseconds(last_.waited_ms()),
          .heard = heard_,
          .telemetry = telemetry_,
          .model_version = profile().model_version(),
          .fruitless = failures_in_a_row >= kWorthTelling ? last_failure : Fruitless::kNo,
          .cause = cause()};
}

}  // namespace leash::relay
