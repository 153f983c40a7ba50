#include "relay/plans/judge.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

// Plans whose length changes by this share call for a new prospect.
constexpr double kLengthMoved = 0.1;
// A call that keeps its slot long past its budget costs the others, and counts as so many late
// ones. It counts as more if the model has never answered that order.
constexpr int kOverrun = 2;
constexpr int kUntriedOverrun = 4;

// Its calls have ended well enough lately for this failure to be news about the server.
bool vouches(const RobotLink& robot, const std::string& version, bool wrong) {
  const Trust& own = robot.standing.trust;
  const Trust& trust = robot.takes(version) ? own : robot.standing.versions.of(version).trust;
  return wrong ? trust.vouches() && own.proven() : !trust.lost();
}

// A call's first row speaks for it. A miss counts only if the robot vouches, and the model has
// answered its order.
void add_lately(ServerLink& server, const RobotLink& robot, const Job& job, bool miss) {
  const bool sound = vouches(robot, server.model_version(), true) && !robot.has_untried_order();
  if (job.request == job.call && (sound || !miss)) server.record.add_lately(miss);
}

// The call has ended, or has been found to be `overdue`. One that is lost holds no slot.
void time_overrun(Instant now, const ServerLink& server, RobotLink& robot, const Job& job,
                  bool overdue) {
  if (!job.lost)
    robot.standing.versions[server.model_version()].overran = overdue ? now - job.sent : 0s;
}

void add_failure(RobotLink& robot, const ServerLink& server, const Job& job, wire::Cause cause,
                 std::string_view reason = {}, int times = 1) {
  const bool aside = !robot.takes(server.model_version());
  if (cause == wire::TOO_LATE) {
    // A slow board misses many such calls in a row by chance, and is still worth its turn.
    const bool long_shot = server.tier != nullptr &&
                           server.tier->latency(1).within(to_seconds(job.useless - job.sent)) < 0.5;
    // It is no news that a robot which is known to be too late was late again.
    if (long_shot || robot.prospect.options.empty()) return;
  }
  // While other servers do well for it, a probe says nothing of it.
  const bool beside = job.probe && robot.turn;
  if (!aside && !beside) robot.standing.trust.add_failure(cause, reason, times);
  if (!aside && beside) return;
  Trust& version = robot.standing.versions[server.model_version()].trust;
  const bool was_failing = version.failing();
  version.add_failure(cause, reason, times);
  if (version.failing() != was_failing) robot.prospect.generation = 0;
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
  if (!job.overdue && (wrong || outcome == Outcome::kInTime)) add_lately(server, robot, job, wrong);
  if (wrong && server.tier != nullptr) standing.wrong_tiers |= server.tier->bit();
  // It has been mended for one robot, and so most likely for all.
  const bool was_bad = standing.versions.fails(server.model_version()) || server.record.suspect();
  if (outcome == Outcome::kInTime && was_bad) forgive(server);
  pool_.health.judge(now, server, job, outcome, answerable);
  time_overrun(now, server, robot, job, job.overdue);
  if (job.overdue) standing.usage.on_hang_ended(now);
  if (outcome == Outcome::kRecalled || job.overdue) return;
  if (!job.probe) standing.rejected = outcome == Outcome::kRejected;
  if (outcome == Outcome::kInTime) return succeed(now, server, robot, result.plan_s);
  if (!wrong) return add_failure(robot, server, job, wire::TOO_LATE);

  if (!answerable) {
    auto& charges = standing.charges;
    if (charges.size() == charges.capacity()) charges.erase(charges.begin());
    charges.push_back({server.channel.link(), now});
  }
  add_failure(robot, server, job,
              outcome == Outcome::kInvalid ? wire::OVER_LIMITS : wire::MODEL_FAILS, result.reason);
}

void Judge::on_overdue(Instant now, ServerLink& server, const Job& job) {
  RobotLink* robot = fleet_.find(job.robot);
  const std::string& version = server.model_version();
  if (robot != nullptr) {
    time_overrun(now, server, *robot, job, true);
    add_lately(server, *robot, job, true);
    const int times = job.lost ? 1 : robot->has_untried_order() ? kUntriedOverrun : kOverrun;
    if (!job.recalled) add_failure(*robot, server, job, wire::TOO_LATE, {}, times);
  }
  pool_.health.judge_overdue(now, server, job, robot != nullptr && vouches(*robot, version, false));
}

void Judge::forgive(const ServerLink& server) {
  const std::string& version = server.model_version();
  const auto is_against = [&](const Charge& one) { return one.server == server.channel.link(); };
  for (RobotLink& robot : fleet_.robots()) {
    // Only this server has failed it, and that failed others too.
    const auto& charges = robot.standing.charges;
    if (server.record.suspect() && !charges.empty() && std::ranges::all_of(charges, is_against)) {
      robot.standing.trust.forgive();
    }
    if (!robot.standing.versions.fails(version)) continue;
    robot.standing.versions[version].trust.forgive();
    robot.prospect.generation = 0;
  }
}

void Judge::succeed(Instant now, const ServerLink& server, RobotLink& robot, double plan_s) {
  Standing& standing = robot.standing;
  for (const Charge& charge : standing.charges) {
    pool_.health.press_charge(now, charge.server, charge.at, server);
  }
  standing.charges.clear();
  standing.wrong_tiers = 0;

  Versions::Version& version = standing.versions[server.model_version()];
  version.trust.add_success();
  version.add_plan(plan_s);
  const Option* option = server.tier != nullptr ? robot.prospect.on(server.tier->id) : nullptr;
  const double lease_s = std::min(version.plan_s, robot.timing.expiry_s());
  if (option != nullptr && std::abs(lease_s / option->plan_s - 1) > kLengthMoved) {
    robot.prospect.generation = 0;
  }
}

}  // namespace leash::relay
