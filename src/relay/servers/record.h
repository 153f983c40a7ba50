// What has come of the calls that a relay gave one server.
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

  // Its last calls, each with a weight that fades. That of all is at most 1.
  struct Lately {
    double calls = 0;
    double misses = 0;  // Those that were wrong or overdue.
  };

  // `spread` is the usual standard deviation of that logarithm. True if the server has plainly
  // changed its pace, and its past has been dropped. With many `slots`, chance runs come sooner, so
  // it takes a longer one.
  bool add_time(double time_s, bool given_up, double spread, int slots = 1);
  // The server has timed all relays' calls, but not their way here and back.
  void on_report(double time_s, double calls);
  // True if a spell has ended: it had been wrong, or too slow and of use before that.
  bool add_success();
  // `chance` is that of such a failure on a well server. A `needed` one must fail more often.
  void add_failure(double chance, bool wrong, bool needed);
  // For a robot whose calls mostly end well.
  void add_lately(bool miss);
  void acquit() { surprise_ = 0; }
  // Wrong answers are still held against it.
  void forget_slowness();

  // The server's own report, unless what was measured here plainly differs.
  [[nodiscard]] Pace pace(double spread) const;
  // Of the slow calls that made it suspect, if they are still too few to have changed its pace.
  [[nodiscard]] std::optional<double> slow_run_s() const;
  [[nodiscard]] Lately lately() const { return lately_; }
  // It has failed more than chance explains.
  [[nodiscard]] bool suspect() const;
  // Its last answer was much faster than its pace.
  [[nodiscard]] bool mending() const { return run_ < 0; }
  // Or has failed its last few calls, whatever the reason.
  [[nodiscard]] bool failing() const;
  // It has once answered in time twice in a row, or has reported a useful pace.
  [[nodiscard]] bool promising() const { return promising_; }
  [[nodiscard]] bool last_was_in_time() const { return in_time_; }
  [[nodiscard]] bool last_was_wrong() const { return wrong_; }

 private:
  Pace measured_;
  Pace reported_;
  Lately lately_;
  int lately_run_ = 0;  // Of misses.
  int run_ = 0;  // Calls in a row that were far slower than its pace, or if negative, faster.
  double run_log_s_ = 0;
  double surprise_ = 0;   // The logarithm of the odds against its recent failures.
  int misses_ = 0;        // In a row.
  bool in_time_ = false;  // Its last call was.
  bool promising_ = false;
  bool wrong_ = false;
};

}  // namespace leash::relay
