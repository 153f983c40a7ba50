#include "lab/audit/evidence.h"

namespace leash::audit {

using records::Source;

Evidence::Evidence(const Run& of_run, lab::NodeIndex index, const records::RobotRecords& witnessed,
                   const RobotLog& logged)
    : run(of_run),
      node(index),
      robot(of_run.scenario().nodes[index]),
      records(witnessed),
      log(logged) {
  // No command leaves before its tick starts, so the log cannot claim a later grid than this.
  for (const auto& boot : log.boots) {
    if (boot->origin) origins_[boot->id] = *boot->origin;
  }
  for (const records::Motor& row : records.motors) {
    if (row.source == Source::kWatchdog) continue;
    Instant& origin = origins_.try_emplace(row.boot, kNever).first->second;
    origin = std::min(origin, row.sent - row.tick * kTickPeriod);
    if (row.source == Source::kPlan) trails_[{row.boot, row.frame}];
  }
  for (const records::Motor& row : records.renewals) trails_[{row.boot, row.frame}];
  for (const records::Work& work : records.work) add_work(work);
  for (const auto& answer : records.answers) {
    trails_[{answer.boot, answer.frame}].answers.push_back(&answer);
  }
  for (const auto& one : records.commands) trails_[{one.boot, one.frame}].commands.push_back(&one);
  for (const auto& plan : records.plans) trails_[{plan.boot, plan.frame}].plans.push_back(&plan);
  for (const records::Frame& frame : records.frames) {
    const auto found = trails_.find({frame.boot, frame.frame});
    if (found != trails_.end() && !found->second.frame) found->second.frame = &frame;
  }
}

void Evidence::add_work(const records::Work& work) {
  std::vector<Job>& jobs = trails_[{work.boot, work.frame}].jobs;
  if (!work.ended) {
    jobs.push_back({work.server, {work.at, Duration::max()}, work.share_ppm / 1e6});
    return;
  }
  const auto open = std::ranges::find_if(jobs, [&](const Job& job) {
    return job.server == work.server && job.span.to == Duration::max();
  });
  if (open == jobs.end()) return;
  open->span.to = work.at;
  open->share = work.share_ppm / 1e6;
}

Instant Evidence::tick_start(BootId boot, Tick tick) const {
  const auto found = origins_.find(boot);
  return (found == origins_.end() ? Instant() : found->second) + tick * kTickPeriod;
}

const FrameTrail& Evidence::trail(BootId boot, FrameNumber frame) const {
  static const FrameTrail kNone;
  const auto found = trails_.find({boot, frame});
  return found == trails_.end() ? kNone : found->second;
}

std::vector<const LoggedRow*> Evidence::logged_as(const records::Motor& row) const {
  std::vector<const LoggedRow*> agreeing;
  const LoggedBoot* boot = log.find(row.boot);
  if (!boot) return agreeing;
  for (const LoggedRow& logged : boot->at(row.tick)) {
    if (logged.source == row.source && logged.command == row.velocity &&
        (!logged.credit || logged.credit->frame == row.frame)) {
      agreeing.push_back(&logged);
    }
  }
  return agreeing;
}

}  // namespace leash::audit
