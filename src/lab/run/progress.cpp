#include "lab/run/progress.h"

#include <unistd.h>

#include <cstdio>

#include "base/time.h"

namespace leash::lab {
namespace {

constexpr const char* kClearLine = "\r\x1b[K";

}  // namespace

ProgressLine::ProgressLine(const Site& site, const Supervisor& supervisor)
    : site_(site),
      supervisor_(supervisor),
      terminal_(isatty(STDERR_FILENO) != 0),
      next_status_(1s),
      faults_told_(site.checkpoint->faults_followed) {}

ProgressLine::~ProgressLine() {
  if (terminal_) fmt::print(stderr, "{}", kClearLine);
}

void ProgressLine::show(Duration time) {
  const Scenario& scenario = site_.scenario;
  for (; faults_told_ < scenario.timeline.size(); ++faults_told_) {
    const FaultEvent& event = scenario.timeline[faults_told_];
    if (event.at > time) break;
    const Fault& fault = scenario.faults[event.fault];
    say(fmt::format("{:6.1f} s  {}{} {}", to_seconds(event.at), event.made ? "" : "end of ",
                    name_of(fault.kind), fault.target_name));
  }
  while (crashes_told_ < supervisor_.crashes().size()) say(supervisor_.crashes()[crashes_told_++]);

  if (time < next_status_) return;
  const Duration period = terminal_ ? 200ms : 10s;
  next_status_ = (time / period + 1) * period;
  const Floor& floor = *site_.floor;
  const std::string status = fmt::format(
      "{:6.1f} s of {:.0f}  {} of {} robots moving  {:.0f} m  {} relays  {} servers",
      to_seconds(time), to_seconds(scenario.end()), floor.moving.load(), floor.wanting.load(),
      static_cast<double>(floor.advanced_um) / 1e6, supervisor_.running(wire::Role::kRelay),
      supervisor_.running(wire::Role::kServer));
  fmt::print(stderr, "{}", terminal_ ? kClearLine + status : status + "\n");
}

void ProgressLine::say(const std::string& line) const {
  fmt::print(stderr, "{}", (terminal_ ? kClearLine : "") + line + "\n");
}

}  // namespace leash::lab
