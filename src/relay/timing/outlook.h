// The lease that a robot holds and the calls under way for it, and so how it is likely to stand.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "relay/timing/gain.h"
#include "units/units.h"

namespace leash::relay {

// A frame that a server is working on.
struct Flight {
  LinkId server{};
  std::uint64_t request = 0;
  std::uint64_t frame = 0;
  double sent_s = 0;
  Attempt attempt;
};

// The leases that may turn out to be a robot's last, and the chance of each.
class Forecast {
 public:
  explicit Forecast(const Lease& held) : branches_{{1, held}} {}

  // `gain` is the attempt's.
  void add(const Attempt& attempt, const Gain& gain);

  [[nodiscard]] Gain gain(const Ramps& ramps, const Attempt& attempt, double waited_s = 0) const;
  [[nodiscard]] const Lease& likeliest() const;

 private:
  struct Branch {
    double chance = 0;
    Lease lease;
  };

  boost::container::static_vector<Branch, 4> branches_;
};

struct Outlook {
  // The newest plan that the robot has been sent, or says that it holds.
  struct Held {
    double captured_s = 0;
    Lease lease;
  };

  // Differs whenever a call has begun or ended, or the lease has changed.
  using Mark = std::tuple<double, std::size_t, double>;

  std::optional<Held> held;
  std::vector<Flight> flights;  // Oldest frame first.

  // A plan for the window can start at `ready_s`.
  void grant(const Ramps& ramps, const Window& window, double ready_s);
  // Counts on no lease beyond this time.
  void end_by(double time_s);
  [[nodiscard]] Mark mark() const {
    return {held ? held->lease.ends_s : 0, flights.size(),
            flights.empty() ? 0 : flights.back().attempt.window.ends_s};
  }
  // As it would be at that time, if no answer came until then.
  [[nodiscard]] Forecast forecast(const Ramps& ramps, double time_s) const;
};

}  // namespace leash::relay
