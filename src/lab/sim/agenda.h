// Virtual time. Every Duration that names a moment is on the run's clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "units/units.h"

namespace leash::sim {

inline constexpr Duration kNoTime = Duration::max();

// About as much of a machine as every event touches.
inline constexpr std::size_t kMachineBytes = 768;

// Asks for memory that is about to be used.
inline void fetch(const void* from, std::size_t bytes) {
  constexpr std::size_t kCacheLine = 64;
  for (std::size_t at = 0; at < bytes; at += kCacheLine) {
    __builtin_prefetch(static_cast<const char*>(from) + at);
  }
}

// It must stay where it is for as long as the Agenda runs.
class Event {
 public:
  Event() = default;
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  virtual ~Event() = default;

  virtual void happen() = 0;
  // Comes shortly before happen(). A large fleet's time goes on cache misses, and this is the
  // chance to fetch ahead.
  virtual void foresee() const {}
};

// A calendar queue: events are filed by page, and a page is sorted when its turn comes.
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
    Event* event;
  };
  static constexpr Duration kPage = 256us;
  static constexpr std::int64_t kPages = 4096;

  void turn_page();
  void insert(Entry entry);

  Duration now_{};
  std::int64_t page_ = 0;
  std::vector<Entry> open_;  // That page's, in order.
  std::size_t next_ = 0;
  std::vector<std::vector<Entry>> pages_{kPages};  // A ring of those that follow.
  std::multimap<Duration, Event*> distant_;
};

// Rings once, at the time that it was last set to.
class Alarm : protected Event {
 public:
  Alarm(Agenda& agenda, std::function<void()> task) : task_(std::move(task)), agenda_(agenda) {}

  // kNoTime turns it off.
  void set(Duration at);

 protected:
  std::function<void()> task_;

 private:
  virtual void ring() { task_(); }
  void happen() final;

  Agenda& agenda_;
  Duration due_ = kNoTime;
  Duration queued_ = kNoTime;  // Its earliest entry. Putting an alarm off costs nothing until then.
};

}  // namespace leash::sim
