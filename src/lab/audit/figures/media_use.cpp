#include "lab/audit/figures/media_use.h"

#include <algorithm>

#include "base/time.h"
#include "lab/audit/figures/figures.h"

namespace leash::audit {
namespace {

// A few deliveries are late on any machine that also runs the fleet.
constexpr double kMostLateShare = 0.01;

CellFigures figures_of(const records::CellUse& use, Duration measured) {
  return {.robots = ratio(use.robot_time.count(), measured.count()),
          .air_share = ratio(use.sending.count(), measured.count()),
          .marked_share = ratio(use.marked.count(), measured.count()),
          .collided_share = ratio(use.collided.count(), measured.count()),
          .aged_share = ratio(use.aged_packets, use.packets),
          .lost_share = ratio(use.lost_packets, use.packets)};
}

LineFigures figures_of(const records::LineUse& use, Duration measured) {
  return {.mbit_s = ratio(8 * use.carried_bytes, 1e6 * to_seconds(measured)),
          .dropped_share = ratio(use.dropped_bytes, use.carried_bytes + use.dropped_bytes)};
}

std::vector<std::string> caveats_on(records::Punctuality carriers) {
  std::vector<std::string> caveats;
  if (ratio(carriers.late, carriers.deliveries) > kMostLateShare || carriers.missed > 0) {
    caveats.push_back(fmt::format(
        "This machine did not keep up with the radios and lines: {:.1f}% of messages came over {} "
        "ms late, and {} were lost. Give the run more processors, or use `leash sim`",
        100 * ratio(carriers.late, carriers.deliveries), records::Punctuality::kLate / 1ms,
        carriers.missed));
  }
  if (carriers.restarted) {
    caveats.emplace_back(
        "A machine rejoined the run. The radios and lines that it ran carried nothing while it was "
        "down, even for other machines, and their figures lack all that came before");
  }
  return caveats;
}

}  // namespace

MediaUse sum_media_use(const lab::Scenario& scenario,
                       const std::vector<records::HostRecords>& hosts) {
  MediaUse all;
  for (const lab::Radio& radio : scenario.radios) all.radios[radio.name].resize(radio.cells);
  records::Punctuality carriers;
  std::map<std::pair<std::uint32_t, bool>, records::LineUse> lines;  // Machines may share one.
  for (const records::HostRecords& host : hosts) {
    for (const records::CellUse& use : host.cells) {
      if (use.radio >= scenario.radios.size()) continue;
      std::vector<CellFigures>& cells = all.radios[scenario.radios[use.radio].name];
      if (use.cell < cells.size()) cells[use.cell] = figures_of(use, scenario.duration);
    }
    for (const records::LineUse& use : host.lines) {
      if (use.place >= scenario.places.size()) continue;
      records::LineUse& sum = lines[{use.place, use.inward}];
      sum.carried_bytes += use.carried_bytes;
      sum.dropped_bytes += use.dropped_bytes;
      MediaUse::Line& line = all.lines[scenario.places[use.place].name];
      (use.inward ? line.inward : line.outward) = figures_of(sum, scenario.duration);
    }
    for (const auto [deliveries, late, missed, restarted] : host.punctuality) {
      carriers = {carriers.deliveries + deliveries, carriers.late + late, carriers.missed + missed,
                  carriers.restarted || restarted};
    }
  }
  all.caveats = caveats_on(carriers);
  return all;
}

}  // namespace leash::audit
