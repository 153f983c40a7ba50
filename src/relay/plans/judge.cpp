#include "relay/plans/judge.h"

#include <algorithm>

#include "base/time.h"
#include "relay/plans/request.h"

namespace leash::relay {
namespace {

// Plans whose length changes by this share call for a new prospect.
constexpr double kLengthMoved = 0.1;
// A call that keeps its slot long past its budget costs the others, and counts as so many late
// ones. It counts as more if the model has never answered that order, or the frame filled the
// server's link.
constexpr int kOverrun = 2;
constexpr int kUntriedOverrun = 4;

// Its calls have ended well enough lately for this failure to be news about the server.
bool vouches(const RobotLink& robot, const std::string& version, bool wrong) {
  const Breaker& breaker = robot.standing.versions.of(version).breaker;
  return wrong ? breaker.failures() < 2 && robot.standing.proven : !breaker.out();
}

// A call's first row speaks for it. A miss counts only if the robot vouches, and the model has
// answered its order.
void add_lately(ServerLink& server, const RobotLink& robot, const Job& job, bool miss) {
  const bool sound = vouches(robot, server.model_version(), true) && !robot.has_untried_order();
  if (job.request == job.call && (sound || !miss)) server.lately.add(miss, job.lost);
}

// True if the robot's frames are at fault.
bool add_late_call(RobotLink& robot, const ServerLink& server, const Job& job) {
  const bool on_its_way = job.lost || job.held_up;
  if (on_its_way && !is_bulky(robot, server)) return false;
  const bool is_alone = robot.is_late_alone(server.last_timely);
  if (on_its_way && is_alone && !job.overdue) ++robot.standing.undelivered;
  // A server that is probed may well be late with any frame.
  if ((job.probe && robot.servable()) || !has_been_of_use(server)) return is_alone;
  Standing& standing = robot.standing;
  if (standing.late_calls == 0) standing.late_since = job.sent;
  if (!job.overdue) standing.late_calls = std::min(standing.late_calls + 1, 2);
  return is_alone;
}

void add_failure(Instant now, RobotLink& robot, const ServerLink& server, const Job& job,
                 wire::Cause cause, double weight, std::string_view reason = {}) {
  const bool aside = !robot.takes(server.model_version());
  if (cause == wire::TOO_LATE) {
    // A slow board misses many such calls in a row by chance, and is still worth its turn.
    const bool long_shot = server.tier != nullptr &&
                           server.tier->latency(1).within(to_seconds(job.useless - job.sent)) < 0.5;
    // It is no news that a robot which is known to be too late was late again.
    if (long_shot || robot.prospect.options.empty()) return;
  }
  // While other servers do well for it, a probe says nothing of it.
  if (!aside && job.probe && robot.turn) return;
  if (!aside) robot.standing.version = server.model_version();
  Breaker& breaker = robot.standing.versions[server.model_version()].breaker;
  const bool was_out = breaker.out();
  breaker.add_failure(now, cause, weight, reason);
  if (breaker.out() != was_out) robot.prospect.generation = 0;
}

}  // namespace

void Judge::on_answer(Instant now, ServerLink& server, RobotLink& robot, const Job& job,
                      const Result& result) {
  Standing& standing = robot.standing;
  const Outcome outcome = result.outcome;
  const bool wrong = is_wrong(outcome);
  // A rejection, or a short plan, may always be the right answer to what the robot asked.
  const bool answerable = vouches(robot, server.model_version(), wrong) &&
                          outcome != Outcome::kRejected && !result.spent;
  const bool is_late = outcome == Outcome::kLate || outcome == Outcome::kGivenUp;
  if (job.excused && !wrong && outcome != Outcome::kInTime) return;
  if (outcome == Outcome::kInTime) {
    standing.late_calls = standing.undelivered = 0;
    server.timely_bytes = robot.frame_bytes();
  }
  const bool is_slow_frame = is_late && add_late_call(robot, server, job);
  if (!result.lacks_input && !is_slow_frame) {
    if (!job.overdue && (wrong || outcome == Outcome::kInTime))
      add_lately(server, robot, job, wrong);
    if (outcome == Outcome::kInTime) spread_news(now, server, robot);
    pool_.health.judge(now, server, job, outcome, answerable);
  }
  if (outcome == Outcome::kInvalid && answerable) server.report_wrong_plan(job.request);
  if (!job.lost && !job.probe) standing.hung = job.overdue;
  if (job.overdue) standing.account.on_hang_ended(now);
  if (outcome == Outcome::kRecalled || job.overdue) return;
  if (!job.probe) standing.rejected = outcome == Outcome::kRejected;
  if (outcome == Outcome::kInTime) return succeed(now, server, robot, result.plan_s);
  if (!wrong) {
    const int times = standing.undelivered > 0 ? kUntriedOverrun : 1;
    return add_failure(now, robot, server, job, wire::TOO_LATE, times * Standing::kLateWeight);
  }

  if (result.lacks_input && robot.has(server.inputs())) {
    standing.lacked[server.inputs().sensors] = now;
    robot.prospect.generation = 0;
  }
  if (!answerable && !result.lacks_input) {
    auto& charges = standing.charges;
    if (charges.size() == charges.capacity()) charges.erase(charges.begin());
    charges.push_back({server.channel.link(), now});
  }
  add_failure(now, robot, server, job,
              outcome == Outcome::kInvalid ? wire::OVER_LIMITS : wire::MODEL_FAILS,
              Standing::kWrongWeight, result.reason);
}

void Judge::on_overdue(Instant now, ServerLink& server, const Job& job) {
  if (job.excused) return;
  RobotLink* robot = fleet_.find(job.robot);
  const std::string& version = server.model_version();
  const bool is_slow_frame = robot != nullptr && add_late_call(*robot, server, job);
  if (robot != nullptr) {
    robot->standing.hung |= !job.lost && !job.probe;
    add_lately(server, *robot, job, true);
    const int times = job.lost ? 1 : robot->has_untried_order() ? kUntriedOverrun : kOverrun;
    if (!job.recalled)
      add_failure(now, *robot, server, job, wire::TOO_LATE, times * Standing::kLateWeight);
  }
  pool_.health.judge_overdue(now, server, job,
                             robot != nullptr && !is_slow_frame && vouches(*robot, version, false));
}

// What has been mended for one robot has most likely been mended for all.
void Judge::spread_news(Instant now, const ServerLink& server, const RobotLink& answered) {
  const std::string& version = server.model_version();
  if (!server.breaker.out() && !answered.standing.versions.fails(version)) return;
  for (RobotLink& robot : fleet_.robots()) {
    if (&robot == &answered || !robot.standing.versions.fails(version)) continue;
    if (robot.standing.versions[version].breaker.take_news_of_mend(now))
      robot.prospect.generation = 0;
  }
}

void Judge::succeed(Instant now, const ServerLink& server, RobotLink& robot, double plan_s) {
  Standing& standing = robot.standing;
  for (const Charge& charge : standing.charges) {
    pool_.health.press_charge(now, charge.server, charge.at, server);
  }
  standing.charges.clear();

  Versions::Version& version = standing.versions[server.model_version()];
  if (robot.takes(version.name)) {
    standing.version = version.name;
  } else {
    if (version.breaker.out()) robot.prospect.generation = 0;
    version.breaker.add_success(now);
  }
  version.add_plan(plan_s);
  const Option* option = server.tier != nullptr ? robot.prospect.on(server.tier->id) : nullptr;
  const double lease_s = std::min(version.plan_s, robot.timing.expiry_s());
  if (option != nullptr && std::abs(lease_s / option->plan_s - 1) > kLengthMoved) {
    robot.prospect.generation = 0;
  }
}

}  // namespace leash::relay
