#include "lab/media/line.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::lab {
namespace {

// Packets go on in runs, as the last of each leaves. So none is late by more than this.
constexpr double kLongestRunS = 250e-6;

}  // namespace

Line::Line(const Scenario& scenario, std::size_t place, bool inward, Outlet outlet)
    : scenario_(scenario),
      place_(scenario.places[place]),
      outlet_(std::move(outlet)),
      random_(stable_hash("line", stable_hash(place_.name, scenario.seed))),
      use_{.place = static_cast<std::uint32_t>(place), .inward = inward} {
  for (const Fault& fault : scenario.faults) {
    const bool of_lines = fault.kind == FaultKind::kLineDown || fault.kind == FaultKind::kLineRate;
    if (of_lines && fault.medium == place) faults_.push_back(&fault);
  }
}

void Line::carry(Burst burst) {
  const std::size_t far = scenario_.nodes[burst.to].place;
  Path path;
  if (!use_.inward) {
    const auto found = place_.paths.find(far);
    if (found == place_.paths.end()) return;
    path = found->second;
  }
  const Duration delay = path.delay + Duration(random_() % (path.jitter.count() + 1));
  Duration& last_arrival = last_arrivals_[far];
  const double now_s = to_seconds(burst.at);
  const double byte_s = seconds_a_byte(burst.at);
  const bool measured = scenario_.measures(burst.at);
  free_at_s_ = std::max(free_at_s_, now_s);

  std::size_t run = 0;  // The first packet that has neither gone on nor been lost.
  double run_began_s = 0;
  const auto pass_on = [&](std::size_t end) {
    if (run == end) return;
    Burst part = burst.take(std::exchange(run, end), end);
    part.at = last_arrival = std::max(last_arrival, from_seconds(free_at_s_) + delay);
    outlet_(std::move(part));
  };
  const std::size_t packets = burst.packets();
  for (std::size_t packet = 0; packet < packets; ++packet) {
    const auto bytes = static_cast<std::int64_t>(burst.ip_bytes(packet));
    const double leaves_s = free_at_s_ + byte_s * static_cast<double>(bytes);
    const bool dropped = free_at_s_ - now_s > to_seconds(place_.line_queue) || is_down(burst.at) ||
                         is_down(from_seconds(leaves_s));
    const bool lost = dropped || (path.loss > 0 && random_.chance(path.loss));
    if (lost || leaves_s - run_began_s > kLongestRunS) pass_on(packet);
    if (run == packet) run_began_s = leaves_s;
    if (lost) ++run;
    if (!dropped) free_at_s_ = leaves_s;
    if (measured) (dropped ? use_.dropped_bytes : use_.carried_bytes) += bytes;
  }
  pass_on(packets);
}

// Of several `line_rate` faults, the slowest holds.
double Line::seconds_a_byte(Duration time) const {
  double slowest = 0;
  for (const Fault* fault : faults_) {
    if (fault->kind != FaultKind::kLineRate || fault->in_force(time) == 0) continue;
    slowest = std::max(slowest, 8 / fault->to_bit_s);
  }
  return slowest > 0 || place_.line_bit_s == 0 ? slowest : 8 / place_.line_bit_s;
}

bool Line::is_down(Duration time) const {
  return std::ranges::any_of(faults_, [&](const Fault* fault) {
    return fault->kind == FaultKind::kLineDown && fault->in_force(time) > 0;
  });
}

}  // namespace leash::lab
