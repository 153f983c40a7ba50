#include <fmt/core.h>

#include <optional>

#include "base/time.h"
#include "lab/audit/evidence.h"
#include "lab/audit/promises/motion.h"

namespace leash::audit {
namespace {

// `last` is the last tick's command to reach the base, and `newest` the newest frame that drove.
void check_renewal(const Evidence& evidence, const records::Motor& last, FrameNumber newest,
                   const records::Motor& row, Verdict& verdict) {
  const auto breach = [&](Promise promise, std::string_view what) {
    verdict.breach(promise, row.at,
                   fmt::format("{}: a renewal {}", place_of(evidence.robot.name, row), what));
  };
  const guard::Limits& limits = evidence.limits();
  const Instant arrived = std::max(row.sent, evidence.robot.clock.read(row.at) - 1us);
  const bool follows_last = last.boot == row.boot && last.tick + 1 == row.tick;
  // A keeper ramps its own wheels, so it may take one after a lapse or a lost command.
  if (follows_last ? row.velocity != last.velocity : !limits.base.is_keeper()) {
    breach(kBounded, "does not repeat the last tick's command");
  } else if (!limits.base.is_keeper() && arrived > last.valid_until) {
    breach(kBounded, "reached a base that had begun to brake");
  }
  if (!limits.base.is_keeper() && last.source != records::Source::kPlan) {
    breach(kStops, "draws a brake out");
  }
  if (row.valid_until > evidence.tick_start(row.boot, row.tick + 1) + limits.base.lag) {
    breach(kStops, "holds past the end of the next tick");
  }
  if (row.source != records::Source::kPlan || row.frame <= newest) {
    breach(kOrdered, "is not for a newer plan");
  }
  const records::Frame* frame = evidence.trail(row.boot, row.frame).frame;
  if (!frame || frame->captured > row.sent || arrived - frame->captured > limits.accept_within ||
      row.valid_until - frame->captured > limits.expire_after) {
    breach(kFresh, "is not covered by a fresh plan");
  }
  const LoggedBoot* boot = evidence.log.find(row.boot);
  if (!boot || !boot->renewals.contains(
                   {row.tick, row.frame, row.velocity.linear_um_s, row.velocity.angular_urad_s})) {
    breach(kLogged, "is not in the log");
  }
}

}  // namespace

void check_renewals(const Evidence& evidence, Verdict& verdict) {
  const auto& motors = evidence.records.motors;
  auto next = motors.begin();
  records::Motor last;
  FrameNumber newest{};
  for (const records::Motor& row : evidence.records.renewals) {
    for (; next != motors.end() && !renews_before(row, *next); ++next) {
      if (next->discarded || next->source == records::Source::kWatchdog) continue;
      if (next->boot != last.boot) newest = {};
      if (next->source == records::Source::kPlan) newest = std::max(newest, next->frame);
      last = *next;
    }
    if (row.discarded) continue;
    check_renewal(evidence, last, last.boot == row.boot ? newest : FrameNumber{}, row, verdict);
  }
}

}  // namespace leash::audit
