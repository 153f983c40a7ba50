#include "lab/media/air.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace leash::lab {
namespace {

constexpr std::size_t kMacBytes = 50;
constexpr std::size_t kMostInAnAggregate = 64;
constexpr double kMostCollided = 0.5;

}  // namespace

Air::Air(const Scenario& scenario, std::size_t radio, Outlet outlet)
    : scenario_(scenario),
      radio_(scenario.radios[radio]),
      outlet_(std::move(outlet)),
      random_(stable_hash("air", stable_hash(radio_.name, scenario.seed))),
      coverage_(scenario, radio, std::bind_front(&Air::empty_queues, this)),
      queues_(4 * coverage_.stations()),
      cells_(radio_.cells) {
  for (std::uint32_t index = 0; Cell & cell : cells_) {
    cell.use = {.radio = static_cast<std::uint32_t>(radio), .cell = index++};
  }
}

void Air::keep_order(Burst& burst) {
  Queue& queue = queue_of(station_of(burst), burst.leg == Leg::kRadioUp, goes_first(burst));
  burst.at = queue.last_at = std::max(queue.last_at, burst.at);
}

std::optional<int> Air::enqueue(Burst burst) {
  const Duration now = burst.at;
  const Station station = station_of(burst);
  const std::size_t packets = burst.packets();
  const int index = coverage_.link(station).cell;
  tally(now, index).packets += static_cast<std::int64_t>(packets);
  if (!coverage_.association(now, station)) {
    tally(now, index).lost_packets += static_cast<std::int64_t>(packets);
    return std::nullopt;
  }
  const bool up = burst.leg == Leg::kRadioUp;
  const bool marked = goes_first(burst);
  Queue& queue = queue_of(station, up, marked);
  Cell& cell = cells_[index];
  Rivals& rivals = cell.rivals[marked ? 1 : 0];
  if (queue.bursts.empty()) (up ? rivals.up : rivals.down).push_back(station);
  drop_aged(now, queue, index);
  queue.bursts.push_back({std::move(burst), packets});
  return std::exchange(cell.sending, true) ? std::nullopt : std::optional(index);
}

std::optional<Duration> Air::transmit(Duration now, int index) {
  Cell& cell = cells_[index];
  std::optional<Duration> ends;
  while (!ends) {
    const bool marked = cell.rivals[1].senders() > 0;
    Rivals& rivals = cell.rivals[marked ? 1 : 0];
    const std::size_t senders = rivals.senders();
    if (senders == 0) break;
    const std::size_t drawn = random_() % senders;
    const bool up = drawn < rivals.up.size();
    const Station station = up ? rivals.up[drawn] : rivals.down.front();
    Queue& queue = queue_of(station, up, marked);
    drop_aged(now, queue, index);
    if (!queue.bursts.empty()) ends = send(now, station, queue, marked, senders);
    std::vector<Station>& line = up ? rivals.up : rivals.down;
    std::erase(line, station);
    if (!queue.bursts.empty()) line.push_back(station);
  }
  cell.sending = ends.has_value();
  return ends;
}

std::vector<records::CellUse> Air::use() const {
  std::vector<records::CellUse> uses;
  uses.reserve(cells_.size());
  for (int index = 0; const Cell& cell : cells_) {
    uses.emplace_back(cell.use).robot_time = coverage_.robot_time(index++);
  }
  return uses;
}

Air::Station Air::station_of(const Burst& burst) const {
  return coverage_.station_of(burst.leg == Leg::kRadioUp ? burst.from : burst.to);
}

records::CellUse& Air::tally(Duration now, int cell) {
  return scenario_.measures(now) ? cells_[cell].use : unmeasured_;
}

void Air::empty_queues(Duration now, Station station, int cell) {
  for (const bool marked : {false, true}) {
    Rivals& rivals = cells_[cell].rivals[marked ? 1 : 0];
    for (const bool up : {false, true}) {
      std::erase(up ? rivals.up : rivals.down, station);
      for (const Waiting& lost : std::exchange(queue_of(station, up, marked).bursts, {})) {
        tally(now, cell).lost_packets += static_cast<std::int64_t>(lost.packets - lost.sent);
      }
    }
  }
}

void Air::drop_aged(Duration now, Queue& queue, int cell) {
  auto& bursts = queue.bursts;
  for (; !bursts.empty() && now - bursts.front().burst.at > radio_.queue; bursts.pop_front()) {
    tally(now, cell).aged_packets +=
        static_cast<std::int64_t>(bursts.front().packets - bursts.front().sent);
  }
}

Air::Aggregate Air::aggregate(const Queue& queue, double mbit_s) const {
  Aggregate all;
  for (const Waiting& waiting : queue.bursts) {
    for (std::size_t packet = waiting.sent; packet < waiting.packets; ++packet) {
      const double data_s =
          all.data_s +
          8e-6 * static_cast<double>(waiting.burst.ip_bytes(packet) + kMacBytes) / mbit_s;
      if (all.packets == kMostInAnAggregate) return all;
      if (all.packets > 0 && data_s > to_seconds(radio_.burst)) return all;
      all = {all.packets + 1, data_s};
    }
  }
  return all;
}

// Returns when the transmission ends.
Duration Air::send(Duration now, Station station, Queue& queue, bool marked, std::size_t senders) {
  const Association link = coverage_.link(station);
  const auto [packets, data_s] = aggregate(queue, link.mbit_s);
  const double access_s = to_seconds(marked ? radio_.marked_access : radio_.access);
  const Duration takes =
      std::max<Duration>(1us, from_seconds((access_s + data_s) / (1 - radio_.busy)));
  records::CellUse& use = tally(now, link.cell);
  use.sending += takes;
  if (marked) use.marked += takes;
  if (random_.chance(std::min(kMostCollided, radio_.collisions * std::log(senders)))) {
    use.collided += takes;
    return now + takes;
  }
  const bool lost = coverage_.is_fading(now, station);
  if (lost) use.lost_packets += static_cast<std::int64_t>(packets);
  for (std::size_t left = packets; left > 0;) {
    Waiting& waiting = queue.bursts.front();
    const std::size_t count = std::min(left, waiting.packets - waiting.sent);
    Burst part = waiting.burst.take(waiting.sent, waiting.sent + count);
    part.at = now + takes + radio_.delay;
    left -= count;
    waiting.sent += count;
    if (waiting.sent == waiting.packets) queue.bursts.pop_front();
    if (!lost) outlet_(std::move(part));
  }
  return now + takes;
}

}  // namespace leash::lab
