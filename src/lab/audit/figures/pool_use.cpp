#include <set>

#include "lab/audit/figures/figures.h"

namespace leash::audit {
namespace {

using records::Motor;

std::vector<Stay> stays_of(const Evidence& evidence) {
  std::vector<Stay> stays;
  for (const auto& boot : evidence.log.boots) {
    for (const auto& [tick, relay] : boot->relays) {
      const Duration at = evidence.run_time(evidence.tick_start(boot->id, tick));
      if (!stays.empty()) stays.back().span.to = std::min(stays.back().span.to, at);
      stays.push_back({relay, {at, evidence.run.end_after(evidence.robot.name, at)}});
    }
  }
  return stays;
}

void add_to_budget(const FrameTrail& trail, const Credit& credit, Span drove, Budget& budget) {
  const auto job = std::ranges::find(trail.jobs, credit.server, &Job::server);
  const auto answer = std::ranges::find(trail.answers, credit.server, &records::Answer::server);
  const auto plan = std::ranges::find(trail.plans, credit.epoch, &records::Plan::epoch);
  if (!trail.frame || job == trail.jobs.end() || answer == trail.answers.end() ||
      plan == trail.plans.end()) {
    return;
  }
  budget[kToModel].add(job->span.from - trail.frame->at);
  budget[kInModel].add((*answer)->at - job->span.from);
  budget[kToRelay].add((*plan)->at - (*answer)->at);
  budget[kToMotor].add(drove.from - (*plan)->at);
  budget[kCaptureToMotor].add(drove.from - trail.frame->at);
  budget[kDriving].add(drove.length());
}

Duration share_of(Span span, double share) {
  return std::chrono::round<Duration>(span.length() * share);
}

struct Drive {
  const Credit* credit = nullptr;
  Span span;
};

std::map<FrameKey, Drive> drives_of(const Evidence& evidence) {
  std::map<FrameKey, Drive> drives;
  for (const Motor& row : evidence.records.motors) {
    if (row.source != records::Source::kPlan || row.discarded) continue;
    Drive& drive = drives[{row.boot, row.frame}];
    if (!drive.credit) {
      const auto logged = evidence.logged_as(row);
      drive = {logged.empty() ? nullptr : logged.front()->credit, {row.at, row.at}};
    }
    drive.span.to = row.at + kTickPeriod;
  }
  return drives;
}

}  // namespace

PoolUse measure_pool_use(const Evidence& evidence, Progress& progress) {
  const Span measured = evidence.run.measured();
  PoolUse use{.stays = stays_of(evidence)};
  const auto serve = [&](Span span, Duration Service::*part, double share) {
    span = span.within(measured);
    use.total.*part += share_of(span, share);
    for (const Stay& stay : use.stays) {
      if (stay.span.touches(span))
        use.by_relay[stay.relay].*part += share_of(span.within(stay.span), share);
    }
  };
  for (const Span trip : progress.wanting) serve(trip, &Service::wanting, 1);

  for (std::size_t stay = 1; stay < use.stays.size(); ++stay) {
    const auto& [relay, span] = use.stays[stay];
    if (relay != use.stays[stay - 1].relay && measured.contains(span.from)) ++use.relay_moves;
  }

  const std::map<FrameKey, Drive> drives = drives_of(evidence);
  std::set<Duration> trips_served;
  for (const auto& [key, trail] : evidence.trails()) {
    const auto drive = drives.find(key);
    const Credit* credit = drive == drives.end() ? nullptr : drive->second.credit;
    if (credit && measured.contains(drive->second.span.from)) {
      add_to_budget(trail, *credit, drive->second.span, use.budget);
    }
    if (!trail.jobs.empty() && measured.contains(trail.jobs.front().span.from)) {
      ++use.frames_served;
      const auto later =
          std::ranges::upper_bound(progress.wanting, trail.jobs.front().span.from, {}, &Span::from);
      if (later != progress.wanting.begin() && measured.contains(later[-1].from)) {
        trips_served.insert(later[-1].from);
      }
    }
    for (auto [server, span, share] : trail.jobs) {
      if (span.to == Duration::max()) span.to = evidence.run.end_after(server, span.from);
      serve(span, &Service::server, share);
      if (credit && credit->server == server) {
        credit = nullptr;  // A second job on the same frame is waste.
      } else {
        use.wasted += share_of(span.within(measured), share);
      }
      span = span.within({0us, measured.to});
      for (Duration second = span.from / 1s * 1s; second < span.to; second += 1s) {
        progress.seconds[second / 1s].server_us +=
            share_of(span.within({second, second + 1s}), share).count();
      }
    }
  }
  use.goals_served = std::ssize(trips_served);
  return use;
}

}  // namespace leash::audit
