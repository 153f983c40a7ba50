#include "lab/media/coverage.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::lab {
namespace {

double one_of(const std::vector<double>& choices, Random& random) {
  return choices[random() % choices.size()];
}

Duration exponential(Duration mean, Random& random) {
  return from_seconds(-to_seconds(mean) * std::log(1 - random.uniform()));
}

}  // namespace

Coverage::Coverage(const Scenario& scenario, std::size_t radio, OnLeaving on_leaving)
    : scenario_(scenario),
      index_(radio),
      radio_(scenario.radios[radio]),
      weights_(radio_.crowded_cells * (radio_.crowding - 1) + radio_.cells),
      on_leaving_(std::move(on_leaving)),
      cells_(radio_.cells) {
  for (const RobotGroup& group : scenario.robots) {
    if (std::ranges::count(group.radios, radio) == 0) continue;
    for (NodeIndex robot = group.nodes.first; robot < group.nodes.end; ++robot) {
      const std::uint64_t seed = stable_hash(radio_.name, scenario.nodes[robot].seed);
      members_.push_back({robot, Random(seed), Random(stable_hash("fades", seed))});
    }
  }
  // Shuffled, since robots first stand in line by their numbers.
  Random random(stable_hash(radio_.name, scenario.seed));
  std::vector<double> seats(members_.size());
  for (std::size_t i = 0; i < seats.size(); ++i) {
    seats[i] = (static_cast<double>(i) + 0.5) / static_cast<double>(seats.size());
    std::swap(seats[i], seats[random() % (i + 1)]);
  }
  for (auto seat = seats.begin(); Member & member : members_) {
    join(0s, member, cell_at(*seat++));
    member.roams_in_m *= member.random.uniform();
  }
}

Coverage::Station Coverage::station_of(NodeIndex robot) const {
  return std::ranges::lower_bound(members_, robot, {}, &Member::robot) - members_.begin();
}

std::optional<Association> Coverage::association(Duration now, Station station) const {
  const Member& member = members_[station];
  if (now < member.away_until || cells_[member.link.cell].down) return std::nullopt;
  return member.link;
}

bool Coverage::is_fading(Duration now, Station station) {
  if (radio_.fade == 0s || radio_.fade_every == 0s) return false;
  Member& member = members_[station];
  while (member.fades_until <= now) {
    member.fades_from = member.fades_until + exponential(radio_.fade_every, member.fades);
    member.fades_until = member.fades_from + exponential(radio_.fade, member.fades);
  }
  return now >= member.fades_from;
}

void Coverage::drive(Duration now, Station station, double metres) {
  Member& member = members_[station];
  member.roams_in_m -= metres;
  if (radio_.roam_every_m == 0 || member.roams_in_m > 0 || cells_[member.link.cell].down) return;
  const Duration gap = from_seconds(one_of(radio_.roam_ms, member.random) / 1e3);
  int cell = cell_at(member.random.uniform());
  while (cell != member.link.cell && !has_room(cell)) cell = cell_at(member.random.uniform());
  move(now, station, cell, gap);
}

void Coverage::follow_faults(Duration now) {
  const std::vector<Cell> before = cells_;
  for (Cell& cell : cells_) cell.down = false;
  for (const Fault& fault : scenario_.faults) {
    if (fault.kind != FaultKind::kRadioDown || fault.medium != index_) continue;
    if (fault.in_force(now) == 0) continue;
    for (NodeIndex cell = fault.cells.first; cell < fault.cells.end; ++cell)
      cells_[cell].down = true;
  }
  const std::vector<int> open = refuges();
  for (Station station = 0; station < members_.size(); ++station) {
    const int cell = members_[station].link.cell;
    if (!cells_[cell].down) continue;
    // Each cell has two neighbours. With none, its robots wait where they are.
    const int refuge = open.empty() ? cell : open[(2 * cell + station % 2) % open.size()];
    move(now, station, refuge, before[cell].down ? 0s : radio_.rejoin);
  }
}

int Coverage::cell_at(double share) const {
  const double crowded = radio_.crowded_cells * radio_.crowding;
  const double at = share * weights_;
  const double cell = at < crowded ? at / radio_.crowding : at - crowded + radio_.crowded_cells;
  return std::min(static_cast<int>(cell), radio_.cells - 1);
}

bool Coverage::has_room(int cell) const {
  const double share = (cell < radio_.crowded_cells ? radio_.crowding : 1) / weights_;
  return !cells_[cell].down && static_cast<double>(cells_[cell].robots) <
                                   radio_.room * share * static_cast<double>(members_.size());
}

// The plain cells that are up, the last first. Failing those, the crowded ones.
std::vector<int> Coverage::refuges() const {
  std::vector<int> open;
  for (int cell = radio_.cells - 1; cell >= 0; --cell) {
    if (cell + 1 == radio_.crowded_cells && !open.empty()) break;
    if (!cells_[cell].down) open.push_back(cell);
  }
  return open;
}

Duration Coverage::measured_after(Duration time) const {
  return scenario_.end() - std::clamp(time, scenario_.warmup, scenario_.end());
}

void Coverage::join(Duration now, Member& member, int cell) {
  member.link = {cell, one_of(radio_.mbit_s, member.random)};
  member.roams_in_m = radio_.roam_every_m * member.random.uniform(0.5, 1.5);
  ++cells_[cell].robots;
  cells_[cell].robot_time += measured_after(now);
}

void Coverage::move(Duration now, Station station, int cell, Duration gap) {
  Member& member = members_[station];
  on_leaving_(now, station, member.link.cell);
  --cells_[member.link.cell].robots;
  cells_[member.link.cell].robot_time -= measured_after(now);
  member.away_until = std::max(member.away_until, now + gap);
  join(now, member, cell);
}

}  // namespace leash::lab
