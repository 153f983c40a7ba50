// What the tests' models answer.
#pragma once

#include "wire/messages.pb.h"

namespace leash::rig {

// Twenty steps of 100 ms, all at one velocity.
inline wire::ModelOutput steady_output(float linear, float angular) {
  wire::ModelOutput output;
  output.set_step_us(100'000);
  output.set_linear_scale(1);
  output.set_angular_scale(1);
  output.mutable_version()->set_name("v1");
  for (int step = 0; step < 20; ++step) {
    output.add_values(linear);
    output.add_values(angular);
  }
  return output;
}

inline wire::ModelOutput straight_ahead(float speed = 1) { return steady_output(speed, 0); }

}  // namespace leash::rig
