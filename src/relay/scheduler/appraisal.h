// The rule: what one frame of one robot bids for each tier.
//
// A frame is ripe if no later one would add more for its fare. It then bids its gain, times the
// robot's factor. An unripe frame bids only the fare at which sending it and waiting break even.
// Bids and fares are in seconds of a server that yields what it would to this robot at full cruise.
#pragma once

#include <boost/container/small_vector.hpp>

#include "relay/robots/robot_link.h"
#include "relay/scheduler/shares.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// What a frame must bid to be worth a place in a call.
double least_bid(const Tier& tier);

class Appraisal {
 public:
  // The frame would go to a server at `time_s`. The robot must have a cruise.
  Appraisal(const RobotLink& robot, const Pool& pool, const Claim& claim, const Window& window,
            double time_s);

  [[nodiscard]] double bid(const Tier& tier);
  double plain() const { return plain_; }
  // The robot will have come to rest before the frame's plan starts.
  [[nodiscard]] bool from_rest() const { return from_rest_; }

 private:
  struct Option {
    double value = 0;
    double speed = 0;
    double span_s = 0;  // By which it lengthens the lease.
    double fare = 0;
    std::uint64_t same = 0;
  };

  [[nodiscard]] Option option(const Tier& tier, const Window& window, double time_s) const;
  void look_ahead();

  const RobotLink& robot_;
  const Pool& pool_;
  double factor_;
  double plain_ = 0;
  bool hurried_;
  Window window_;
  double time_s_;
  Forecast forecast_;
  double worth_;  // Of a unit of gain.
  bool from_rest_;
  boost::container::small_vector<Option, 8> later_;
};

// The capture time from which the robot's frames will be worth their fare, if no answer comes until
// then. None if it will come to rest first.
std::optional<double> first_worth_sending(Instant now, const RobotLink& robot, const Pool& pool,
                                          const Claim& claim);

}  // namespace leash::relay
