// The air of one radio: each robot's queues, and each cell's one transmission at a time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "lab/media/burst.h"
#include "lab/media/coverage.h"
#include "lab/records/records.h"

namespace leash::lab {

// It reads no clock. Bursts and transmissions must come in order of time.
class Air {
 public:
  Air(const Scenario& scenario, std::size_t radio, Outlet outlet);
  Air(const Air&) = delete;
  Air& operator=(const Air&) = delete;

  [[nodiscard]] Coverage& coverage() { return coverage_; }

  // Holds a burst back until those of its queue that were sent before it have come. Call it as each
  // is sent.
  void keep_order(Burst& burst);
  // Queues it. Returns its cell if that was idle, and so wants a call of transmit().
  std::optional<int> enqueue(Burst burst);
  // Makes the cell's next transmission. Returns when to call again, unless the cell is now idle.
  std::optional<Duration> transmit(Duration now, int index);

  [[nodiscard]] std::vector<records::CellUse> use() const;

 private:
  using Station = Coverage::Station;

  struct Waiting {
    Burst burst;
    std::size_t packets = 0;
    std::size_t sent = 0;
  };
  struct Queue {
    std::list<Waiting> bursts;
    Duration last_at{};
  };
  // Those who have packets of one class.
  struct Rivals {
    [[nodiscard]] std::size_t senders() const { return up.size() + (down.empty() ? 0 : 1); }

    std::vector<Station> up;
    std::vector<Station> down;  // The access point serves the first, which then goes last.
  };
  struct Cell {
    std::array<Rivals, 2> rivals;  // Unmarked, then marked.
    bool sending = false;
    records::CellUse use;
  };
  struct Aggregate {
    std::size_t packets = 0;
    double data_s = 0;
  };

  Queue& queue_of(Station station, bool up, bool marked) {
    return queues_[4 * station + (up ? 2 : 0) + (marked ? 1 : 0)];
  }
  [[nodiscard]] Station station_of(const Burst& burst) const;
  [[nodiscard]] bool goes_first(const Burst& burst) const { return burst.marked && radio_.marks; }
  // What happens outside the measured time is counted where nobody looks.
  records::CellUse& tally(Duration now, int cell);
  void empty_queues(Duration now, Station station, int cell);
  void drop_aged(Duration now, Queue& queue, int cell);
  [[nodiscard]] Aggregate aggregate(const Queue& queue, double mbit_s) const;
  Duration send(Duration now, Station station, Queue& queue, bool marked, std::size_t senders);

  const Scenario& scenario_;
  const Radio& radio_;
  Outlet outlet_;
  Random random_;
  Coverage coverage_;
  std::vector<Queue> queues_;
  std::vector<Cell> cells_;
  records::CellUse unmeasured_;
};

}  // namespace leash::lab
