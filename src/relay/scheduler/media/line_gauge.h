// The rate of a customer's line, from its frames. Packets that leave a robot together reach the hub
// at the rate of the thinnest hop between.
#pragma once

#include <boost/circular_buffer.hpp>

namespace leash::relay {

class LineGauge {
 public:
  // Times are on the relay's clock.
  struct Train {
    double from_s = 0;  // Its first packet's arrival.
    double to_s = 0;
    double bits = 0;  // Of the others.
    double radio_bit_s = 0;
  };

  void add(const Train& train);
  // Zero unless the line is plainly thinner than the robots' radios.
  [[nodiscard]] double bit_s() const { return bit_s_; }

 private:
  static constexpr std::size_t kTrains = 8;

  boost::circular_buffer<Train> trains_{kTrains};
  boost::circular_buffer<double> rates_{kTrains};
  double bit_s_ = 0;
};

}  // namespace leash::relay
