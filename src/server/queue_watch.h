// Notices that calls which share a model take longer than calls which have it alone: the sign that
// it runs fewer at once than it is given. Noise and heavy tails are no such sign.
#pragma once

#include <deque>

namespace leash::server {

class QueueWatch {
 public:
  // `time_s` is scaled to one row. A call that was cut short would have taken longer.
  void add(double time_s, bool alone, bool cut_short);
  [[nodiscard]] bool sees_a_queue() const;

 private:
  // Logarithms of the latest times.
  std::deque<double> alone_;
  std::deque<double> shared_;
};

}  // namespace leash::server
