// Virtual time. Every Duration that names a moment is on the run's clock.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "guard/units.h"

namespace leash::sim {

inline constexpr Duration kNoTime = Duration::max();

// It must stay where it is for as long as the Agenda runs.
class Event {
 public:
  Event() = default;
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  virtual ~Event() = default;

  virtual void happen() = 0;
};

class Agenda {
 public:
  [[nodiscard]] Duration now() const { return now_; }
  // A time in the past means now. Events of one instant happen in the order of their adding.
  void add(Duration at, Event& event);
  // Lets everything before `end` happen.
  void run_until(Duration end);

 private:
  struct Entry {
    Duration at;
    std::uint64_t order;
    Event* event;

    bool operator>(const Entry& other) const {
      return std::pair(at, order) > std::pair(other.at, other.order);
    }
  };

  Duration now_{};
  std::uint64_t added_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

// Rings once, at the time that it was last set to.
class Alarm final : private Event {
 public:
  Alarm(Agenda& agenda, std::function<void()> ring) : agenda_(agenda), ring_(std::move(ring)) {}

  // kNoTime turns it off.
  void set(Duration at);

 private:
  void happen() override;

  Agenda& agenda_;
  std::function<void()> ring_;
  Duration due_ = kNoTime;
  Duration queued_ = kNoTime;  // Its earliest entry. Putting an alarm off costs nothing until then.
};

}  // namespace leash::sim
