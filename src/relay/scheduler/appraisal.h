// The rule: what one frame of one robot bids for each tier.
//
// A frame is ripe if no later frame and no other tier would add more for its fare. It then bids its
// gain, times its robot's claim. An unripe one bids the fare at which the two would break even.
#pragma once

#include <boost/container/small_vector.hpp>

#include "relay/robots/robot_link.h"
#include "relay/scheduler/shares.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Appraisal {
 public:
  // The frame would go to a server at `time_s`. The robot must be one that may bid.
  Appraisal(const RobotLink& robot, const Pool& pool, const Claim& claim, const Window& window,
            double time_s);

  // Fills in the bid's values. True if it is worth a place in a call.
  bool bid(const Tier& tier, Tier::Bid& bid);
  // The robot will have come to rest before the frame's plan starts.
  [[nodiscard]] bool from_rest() const { return from_rest_; }

 private:
  struct Option {
    const Tier* now_on = nullptr;  // Null for a later frame.
    double value = 0;
    double speed = 0;
    double span_s = 0;  // By which it lengthens the lease.
    double fare = 0;
  };

  [[nodiscard]] Option option(const Tier& tier, const Window& window, double time_s) const;
  // Infinite if the frame is ripe.
  double break_even(const Tier& tier, const Option& now);
  void list_alternatives();

  const RobotLink& robot_;
  const Pool& pool_;
  const Tier* main_;
  Claim claim_;
  Window window_;
  double time_s_;
  Forecast forecast_;
  bool from_rest_;
  boost::container::small_vector<Option, 8> alternatives_;
};

// The capture time from which the robot's frames will be worth their fare, if no answer comes until
// then. None if it will come to rest first.
std::optional<double> first_worth_sending(Instant now, const RobotLink& robot, const Pool& pool,
                                          const Claim& claim);

}  // namespace leash::relay
