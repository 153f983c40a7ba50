// Learns from real calls how many a model runs at once: its width.
//
// A call's crowd is the number of calls under way as it starts, itself included. By Little's law, a
// crowd of twice the width makes a call take twice as long. Each width keeps its own estimate of a
// lone call's time, and gathers error as it foretells the calls worse than another does. The limit
// stands until its error refutes it. The errors of greater widths expire, so those get another try.
#pragma once

#include <vector>

#include "units/units.h"

namespace leash::server {

class SlotLimit {
 public:
  struct Sample {
    Instant ended;
    Duration took{};
    double cost = 1;  // Of its rows, against one row.
    int crowd = 1;
    bool cut_short = false;  // It would have taken longer.
  };

  explicit SlotLimit(int most) : widths_(most), limit_(most) {}

  void add(const Sample& sample);
  // The model may be another now.
  void doubt();
  // The model had no room for a call in such a crowd.
  void on_busy(int crowd);
  // The model's own word replaces all that was learnt. Zero: it gives none.
  void state(int width);

  [[nodiscard]] int slots() const { return merges_ ? 1 : limit_; }
  [[nodiscard]] int most() const { return static_cast<int>(widths_.size()); }
  // Of one row that does not wait.
  [[nodiscard]] Duration usual_time() const;
  // The model has a batcher: calls that wait for it end together.
  [[nodiscard]] bool merges() const { return merges_; }

 private:
  struct Width {
    double error = 0;  // The logarithm of how much likelier the best width makes the calls.
    double level = 0;  // The logarithm of a lone call's seconds.
  };

  // Calls that have filled the limit.
  struct Filled {
    int calls = 0;
    int cut = 0;

    void add(bool cut_short) {
      ++calls;
      cut += cut_short ? 1 : 0;
    }
    [[nodiscard]] bool is_cut_more_than(const Filled& other) const;
  };

  bool was_held(const Sample& sample);
  void watch_ends(const Sample& sample);
  void score(const Sample& sample);
  void choose();
  void try_more();
  // The slots that it added have made many more calls late.
  void undo_try();

  std::vector<Width> widths_;  // From one slot to the most.
  int limit_;
  bool is_stated_ = false;
  int step_ = 0;  // By which the limit was last raised. 0: it has fallen since.
  int failed_tries_ = 0;
  bool is_unchecked_ = false;  // The limit has fallen, perhaps not far enough.
  bool is_untried_ = false;    // No try of more has failed since.
  Filled filled_;              // Since the limit changed.
  int samples_ = 0;            // That the levels rest on.
  double noise_ = 0.2;         // Of the logarithm of a call's time.
  int surprises_ = 0;          // Calls in a row that were far slower, or if negative, far quicker.
  int limit_before_ = 1;       // It was last raised.
  Filled before_try_;
  Instant last_cut_short_ = Instant::min();

  Sample last_;
  Duration since_bunch_{};  // From the end of the one before its own.
  Duration quickest_ = Duration::max();
  int followers_ = 0;  // Calls in a row that ended with the one before.
  int bunching_ = 0;
  int largest_crowd_ = 0;
  int late_crowd_ = 0;
  bool merges_ = false;
  Instant merges_until_;
  Duration merges_for_ = 1min;
  Instant last_end_;
  Instant held_until_ = Instant::min();  // Calls that began before then show nothing.
};

}  // namespace leash::server
