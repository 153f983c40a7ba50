// How long the calls take that a relay gives one server.
#pragma once

#include <cstdint>
#include <optional>

namespace leash::relay {

class Record {
 public:
  // The mean logarithm of a call's time in seconds, and the calls that it rests on.
  struct Pace {
    double log_s = 0;
    double calls = 0;
  };

  // `spread` is the usual standard deviation of that logarithm. True if the server has plainly
  // changed its pace, and its past has been dropped. With many `slots`, chance runs come sooner, so
  // it takes a longer one. So it does while other calls are `running`.
  bool add_time(double time_s, bool given_up, double spread, int slots = 1, int running = 0);
  // The server has timed all relays' calls, but not their way here and back.
  // True if that shows it to have become much quicker.
  bool on_report(double time_s, double calls);
  void forget_slowness();

  // The server's own report, unless what was measured here plainly differs.
  [[nodiscard]] Pace pace(double spread) const;
  // Of its last slow calls, if they are still too few to have changed its pace.
  [[nodiscard]] std::optional<double> slow_run_s() const;
  // Its last answer was much faster than its pace.
  [[nodiscard]] bool mending() const { return run_ < 0; }
  // Its last call was given up after its usual time, so its pace is not known.
  [[nodiscard]] bool given_up() const { return given_up_; }

 private:
  Pace measured_;
  Pace reported_;
  int run_ = 0;  // Calls in a row that were far slower than its pace, or if negative, faster.
  int run_beside_ = 0;  // The calls that were running as it began.
  double run_log_s_ = 0;
  bool given_up_ = false;
};

}  // namespace leash::relay
