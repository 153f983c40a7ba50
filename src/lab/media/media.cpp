#include "lab/media/media.h"

#include <algorithm>
#include <utility>

namespace leash::lab {
namespace {

bool has_radio(const Scenario& scenario, NodeIndex node) {
  return node < scenario.robot_count() && !scenario.robot_group(node).radios.empty();
}

bool is_by_air(Leg leg) { return leg == Leg::kRadioUp || leg == Leg::kRadioDown; }

Leg after(Leg leg) { return static_cast<Leg>(static_cast<int>(leg) + 1); }

}  // namespace

bool has_media_between(const Scenario& scenario, NodeIndex one, NodeIndex other) {
  return scenario.has_media() && next_leg(scenario, {.from = one, .to = other}) != Leg::kArrived;
}

Leg next_leg(const Scenario& scenario, const Waybill& burst) {
  if (burst.leg == Leg::kRadioUp && has_radio(scenario, burst.from)) return Leg::kRadioUp;
  if (burst.leg <= Leg::kLineIn &&
      scenario.nodes[burst.from].place != scenario.nodes[burst.to].place) {
    return std::max(burst.leg, Leg::kLineOut);
  }
  return burst.leg <= Leg::kRadioDown && has_radio(scenario, burst.to) ? Leg::kRadioDown
                                                                       : Leg::kArrived;
}

std::size_t medium_of(const Scenario& scenario, const Waybill& burst) {
  const NodeIndex node = near_end_of(burst);
  return is_by_air(burst.leg) ? scenario.robot_group(node).radios.at(burst.interface)
                              : scenario.radios.size() + scenario.nodes[node].place;
}

Media::Media(const Scenario& scenario, const std::function<bool(std::size_t)>& is_of_this_part,
             const Outlet& outlet)
    : scenario_(scenario), radios_(scenario.radios.size()), lines_(scenario.places.size()) {
  const Outlet onward = [&scenario, outlet](Burst burst) {
    burst.leg = after(burst.leg);
    burst.leg = next_leg(scenario, burst);
    outlet(std::move(burst));
  };
  for (std::size_t medium = 0; medium < media_in(scenario); ++medium) {
    if (!is_of_this_part(medium)) continue;
    if (medium < radios_.size()) {
      radios_[medium] = std::make_unique<Air>(scenario, medium, onward);
    } else {
      const std::size_t place = medium - radios_.size();
      lines_[place] = std::make_unique<Lines>(
          Lines{{scenario, place, false, onward}, {scenario, place, true, onward}});
    }
  }
  for (const FaultEvent& event : scenario.timeline) {
    const Fault& fault = scenario.faults[event.fault];
    if (fault.kind == FaultKind::kRadioDown && radios_[fault.medium]) {
      expect(event.at, Event::Kind::kFault, fault.medium);
    }
  }
}

Duration Media::take(Burst burst) {
  const std::size_t medium = medium_of(scenario_, burst);
  const Duration overdue = std::max(now_ - burst.at, Duration::zero());
  burst.at += overdue;
  if (is_by_air(burst.leg)) radios_[medium]->keep_order(burst);
  if (vacant_.empty()) {
    vacant_.push_back(bursts_.size());
    bursts_.emplace_back();
  }
  expect(burst.at, Event::Kind::kBurst, medium, vacant_.back());
  bursts_[vacant_.back()] = std::move(burst);
  vacant_.pop_back();
  return overdue;
}

void Media::take(Duration now, Drive drive) {
  advance(now);
  Coverage& coverage = radios_[drive.radio]->coverage();
  coverage.drive(now_, coverage.station_of(drive.robot), drive.metres);
}

void Media::advance(Duration now) {
  while (next_event() <= now) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.at;
    if (event.kind == Event::Kind::kFault) {
      radios_[event.medium]->coverage().follow_faults(now_);
    } else if (event.kind == Event::Kind::kBurst) {
      vacant_.push_back(event.item);
      enter(event.medium, std::move(bursts_[event.item]));
    } else if (const auto ends =
                   radios_[event.medium]->transmit(now_, static_cast<int>(event.item))) {
      expect(*ends, Event::Kind::kTransmit, event.medium, event.item);
    }
  }
  now_ = std::max(now_, now);
}

Duration Media::next_event() const { return events_.empty() ? Duration::max() : events_.top().at; }

std::optional<Association> Media::association(std::size_t radio, NodeIndex robot) const {
  const Coverage& coverage = radios_[radio]->coverage();
  return coverage.association(now_, coverage.station_of(robot));
}

std::vector<Joined> Media::joined() const {
  std::vector<Joined> all;
  for (const RobotGroup& group : scenario_.robots) {
    if (group.radios.empty() || !radios_[group.radios.front()]) continue;
    for (NodeIndex robot = group.nodes.first; robot < group.nodes.end; ++robot) {
      if (const auto link = association(group.radios.front(), robot)) {
        all.push_back({robot, link->cell, static_cast<float>(link->mbit_s)});
      }
    }
  }
  return all;
}

void Media::write_use(records::Writer& records) const {
  for (const auto& air : radios_) {
    if (air) records.write_all("", air->use());
  }
  for (const auto& lines : lines_) {
    if (lines) records.write_all("", std::array{lines->outward.use(), lines->inward.use()});
  }
}

void Media::expect(Duration at, Event::Kind kind, std::size_t medium, std::size_t item) {
  events_.push({at, events_added_++, static_cast<std::uint32_t>(medium),
                static_cast<std::uint32_t>(item), kind});
}

void Media::enter(std::size_t medium, Burst burst) {
  if (medium >= radios_.size()) {
    Lines& lines = *lines_[medium - radios_.size()];
    (burst.leg == Leg::kLineIn ? lines.inward : lines.outward).carry(std::move(burst));
  } else if (const std::optional<int> idle = radios_[medium]->enqueue(std::move(burst))) {
    expect(now_, Event::Kind::kTransmit, medium, *idle);
  }
}

}  // namespace leash::lab
