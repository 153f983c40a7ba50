// Learns from real calls how many a model runs at once.
//
// A call's crowd is the number of calls under way as it starts, itself included. Calls in small
// crowds are the yardstick. If those in larger crowds take longer, the limit drops for a few calls,
// to take the yardstick afresh. That tells a queue from a model that has merely slowed. A limit
// that stays low is raised a little now and then, and kept there if nothing slows.
#pragma once

#include <cstdint>
#include <deque>

#include "base/random.h"
#include "guard/units.h"

namespace leash::server {

class SlotLimit {
 public:
  struct Sample {
    Instant ended;
    Duration took{};
    double cost = 1;  // Of its rows, against one row.
    int crowd = 1;
    int early_crowd = 1;  // The most early in the call, when a batcher may still have added some.
    bool cut_short = false;  // It would have taken longer.
  };

  SlotLimit(int most, std::uint64_t seed) : random_(seed), most_(most), slots_(most), step_(most) {}

  void add(const Sample& sample);
  // The model may be another now.
  void doubt();
  // The model had no room for a call in such a crowd.
  void on_busy(Instant now, int crowd);

  [[nodiscard]] int slots() const { return slots_; }
  // Of one row that does not wait, as of the last change of slots().
  [[nodiscard]] Duration usual_time() const { return usual_time_; }
  // The model has a batcher: calls that wait for it end together. slots() is then 1.
  [[nodiscard]] bool merges() const { return state_ == State::kMerging; }

 private:
  enum class State : std::uint8_t {
    kComparing,
    kChecking,  // The limit is lowered, for a fresh yardstick.
    kResting,   // At the limit that was found.
    kTrying,    // A little above it.
    kMerging,
  };
  struct Crowded {
    double time;  // Times are logarithms, for one row.
    int crowd;
    int least_width;  // If it was cut short, how many calls were known to run at once. Otherwise 0.
  };

  struct Comparison {
    double usual_s;  // The yardstick.
    double slower;   // The logarithm of how many times as long crowded calls take.
    double error;    // The standard error of that.
    double crowd;    // Their median.
    double width;    // How many of them ran at once.
  };

  [[nodiscard]] Comparison compare() const;
  [[nodiscard]] double errors_for_a_queue() const;
  void judge(Instant now);
  void widen(Instant now, int crowd);
  void check(int slots);
  void settle(Instant now, int slots);
  void expire(Instant now);
  [[nodiscard]] double share_together() const;

  Random random_;
  int most_;
  int slots_;
  int step_;          // By which the limit is next raised.
  int calm_ = 1;      // The largest crowd that counts for the yardstick.
  Instant did_well_;  // When the latest such call of the usual length started.
  int proven_ = 1;    // The largest crowd in which nothing was seen to queue.
  State state_ = State::kComparing;
  std::deque<double> yardstick_;
  int cut_short_ = 0;  // Calls of this check that were of no use for it.
  std::deque<Crowded> crowded_;
  std::deque<bool> together_;  // For each call in a crowd of three or more: it ended with the last.
  Instant last_end_;
  Instant expires_ = Instant::min();
  bool has_widened_ = false;  // Since the last rest.
  Duration rest_{};
  Duration usual_time_{};
};

}  // namespace leash::server
