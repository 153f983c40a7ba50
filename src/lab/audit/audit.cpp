#include "lab/audit/audit.h"

#include <mutex>

#include "lab/audit/checks.h"
#include "lab/audit/fleet_sums.h"
#include "lab/audit/motion.h"

namespace leash::audit {
namespace {

void check_motion(const Evidence& evidence, Verdict& verdict) {
  MotionJudge judge(evidence.robot.name, evidence.run.scenario().limits, verdict);
  for (const records::Motor& row : evidence.records.motors) {
    if (row.discarded) {
      ++verdict.discarded_commands;
      continue;
    }
    const records::Frame* frame =
        row.source == records::Source::kPlan ? evidence.trail(row.boot, row.frame).frame : nullptr;
    judge.see(row, evidence.tick_start(row.boot, row.tick),
              frame ? std::optional(frame->captured) : std::nullopt);
  }
  judge.end(evidence.run.scenario().end());
}

Result<> audit_robot(const Run& run, lab::NodeIndex node, FleetSums& sums, std::mutex& mutex) {
  const lab::Node& robot = run.scenario().nodes[node];
  const auto records = run.reader().read(robot.name);
  if (!records) return tl::unexpected(records.error());
  if (records->trips.empty() && records->motors.empty() &&
      robot.start_at + 1s < run.scenario().end()) {
    return fail("the physics left no record of {}", robot.name);
  }
  const auto log = read_log(run.log_folders(robot.name));
  if (!log) return tl::unexpected(log.error());

  const Evidence evidence(run, node, *records, *log);
  Verdict verdict{.refusals = log->refusals};
  check_motion(evidence, verdict);
  check_ticks(evidence, verdict);
  check_credit(evidence, verdict);
  const Progress progress = measure_progress(evidence);
  const PoolUse use = measure_pool_use(evidence, progress.wanting);
  const std::scoped_lock lock(mutex);
  sums.add(node, verdict, progress, use);
  return {};
}

}  // namespace

Result<Report> audit_run(const std::vector<std::filesystem::path>& dirs) {
  const Result<Run> run = Run::open(dirs);
  if (!run) return tl::unexpected(run.error());
  FleetSums sums(*run);
  std::mutex mutex;
  return in_parallel(run->scenario().robot_count(),
                     [&](std::size_t node) { return audit_robot(*run, node, sums, mutex); })
      .map([&] { return std::move(sums).finish(); });
}

}  // namespace leash::audit
