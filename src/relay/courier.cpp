#include "relay/courier.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "relay/translate.h"

namespace leash::relay {
namespace {

using Verdict = Reputation::Verdict;

// After this long, an answer's frame is too old for all but the very fastest models.
constexpr Duration kRescueWithin = 300ms;
constexpr std::size_t kMaxCopyBytes = 4096;
// The relay's idea of a frame's age is an estimate, and the robot is the judge.
constexpr Duration kBenefitOfDoubt = 10ms;
constexpr int kRobotAtFaultAfter = 2;
constexpr double kTrustedSuccess = 0.6;

// A robot whose frames fail everywhere must not get well servers benched.
void judge(ServerLink& server, RobotLink& robot, Verdict verdict, Duration took) {
  robot.failures_in_a_row = verdict == Verdict::kGood ? 0 : robot.failures_in_a_row + 1;
  if (robot.failures_in_a_row <= kRobotAtFaultAfter ||
      server.reputation.success() < kTrustedSuccess) {
    server.reputation.add(verdict, took);
  }
}

}  // namespace

Courier::Courier(Fleet& fleet, Counts& counts, OnPlan on_plan)
    : fleet_(fleet), counts_(counts), on_plan_(std::move(on_plan)) {}

RobotLink* Courier::on_answer(Instant now, ServerLink& from, const wire::Answer& answer) {
  const std::optional<Job> job = from.finish(answer.request());
  RobotLink* robot = job ? fleet_.robot(job->robot) : nullptr;
  if (robot == nullptr || !robot->attached() || answer.robot() != robot->name) {
    counts_.add(Event::kAnswerStale);
    return nullptr;
  }
  const bool answered = answer.outcome() == wire::Answer::ANSWERED;
  const bool valid = answered && write_plan(*robot, from.name, answer);
  const bool in_time = now <= job->useless + kBenefitOfDoubt;
  if (answered ? !valid : answer.outcome() == wire::Answer::FAILED) {
    judge(from, *robot, Verdict::kWrong, now - job->sent);
    robot->last_failure = answered ? Fruitless::kInvalid : Fruitless::kFailed;
  } else if (valid || (answer.outcome() == wire::Answer::CANCELLED && !job->recalled)) {
    judge(from, *robot, valid && in_time ? Verdict::kGood : Verdict::kLate, now - job->sent);
    robot->last_failure = Fruitless::kLate;
  }

  auto& flights = robot->outlook.flights;
  const std::uint64_t frame = answer.frame().number();
  const bool usable = valid && in_time && robot->accepts(answer.frame());
  // A probe has no flight of its own, so the lease is looked up by its frame.
  const auto same_frame = std::ranges::find(flights, frame, &Flight::frame);
  if (usable && same_frame != flights.end()) robot->outlook.granted = same_frame->lease;
  const auto landed = std::erase_if(flights, [&](const Flight& flight) {
    return flight.server == from.channel.link() && flight.request == job->request;
  });
  // A probe was not charged to the robot, so there is nothing to refund or to send again.
  if (landed == 0 && answer.outcome() == wire::Answer::REFUSED) return nullptr;
  if (usable) {
    send_plan(now, *robot);
  } else {
    counts_.add(valid      ? Event::kAnswerStale
                : answered ? Event::kAnswerInvalid
                           : Event::kAnswerMissing);
    robot->note(TimelineEvent::Kind::kNoPlan, now, frame);
  }
  return robot;
}

void Courier::on_copy(Instant now, wire::Answer& copy) {
  RobotLink* robot = fleet_.robot(copy.robot());
  if (robot == nullptr || copy.outcome() != wire::Answer::ANSWERED) return;
  if (robot->attached()) return deliver_copy(now, *robot, copy);
  if (copy.ByteSizeLong() > kMaxCopyBytes) return;
  if (robot->rescued == nullptr) robot->rescued = std::make_unique<Rescued>();
  Rescued& kept = *robot->rescued;
  const bool superseded =
      copy.frame().number() <= kept.answer.frame().number() && now - kept.arrived < kRescueWithin;
  if (superseded) return;
  kept.arrived = now;
  kept.answer.Swap(&copy);
}

void Courier::on_attached(Instant now, RobotLink& robot) {
  const std::unique_ptr<Rescued> kept = std::move(robot.rescued);
  if (kept != nullptr && now - kept->arrived < kRescueWithin) {
    deliver_copy(now, robot, kept->answer);
  }
}

void Courier::recall_before(RobotLink& robot, std::uint64_t frame) {
  std::erase_if(robot.outlook.flights, [&](const Flight& flight) {
    if (flight.frame >= frame) return false;
    if (ServerLink* server = fleet_.server(flight.server)) server->recall(flight.request);
    counts_.add(Event::kCancelled);
    return true;
  });
}

bool Courier::write_plan(const RobotLink& robot, const std::string& server,
                         const wire::Answer& answer) {
  const wire::ModelVersion& version = answer.output().version();
  if (version.name().empty() || version.name().size() > wire::kMaxNameBytes) return false;
  wire::Plan& plan = *outbox_.mutable_plan();
  plan.set_robot(robot.name);
  plan.mutable_frame()->set_boot(answer.frame().boot());
  plan.mutable_frame()->set_number(answer.frame().number());
  plan.mutable_frame()->set_instruction(answer.frame().instruction());
  plan.set_epoch(robot.last().epoch());
  plan.set_checksum(answer.checksum());
  plan.set_server(server);
  plan.mutable_model_version()->set_name(version.name());
  plan.mutable_model_version()->set_reported(version.reported());
  return translate(answer.output(), robot.profile(), plan);
}

void Courier::send_plan(Instant now, RobotLink& robot) {
  const std::uint64_t frame = outbox_.plan().frame().number();
  if (on_plan_) on_plan_(outbox_.plan());
  robot.send_plan(now, outbox_);
  // A rescued plan can come before any frame, which alone relates the two clocks.
  const RobotInstant captured = robot.held.lease.captured;
  const RobotInstant ends = robot.outlook.granted.ends;
  const bool known = captured != kLongAgo && ends != kLongAgo;
  const Instant lease_end = known ? robot.held.captured + (ends - captured) : now;
  robot.note(TimelineEvent::Kind::kPlanSent, now, frame, std::max(now, lease_end));
  counts_.add(Event::kPlanSent);
  recall_before(robot, frame + 1);
}

void Courier::deliver_copy(Instant now, RobotLink& robot, const wire::Answer& copy) {
  if (!robot.accepts(copy.frame()) || !write_plan(robot, copy.server(), copy)) return;
  counts_.add(Event::kAnswerRescued);
  send_plan(now, robot);
}

}  // namespace leash::relay
