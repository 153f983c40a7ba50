#pragma once

#include <string>

#include "server/model.h"

namespace leash::server {

// One request in a call.
struct Row {
  wire::Answer answer;  // Labelled when the request comes, so no other request can get it.
  std::string standby;
  std::string version;  // That the model must have. Empty: any.
  Instant wanted_until;
  Instant useless = kNever;  // Sooner than that by the time that the path takes.
  wire::Observation observation;
  bool slow_frame = false;  // As in wire::Request.

  [[nodiscard]] ModelRow for_model() const {
    return {answer.robot(), BootId{answer.frame().boot()}, FrameNumber{answer.frame().number()},
            observation};
  }
};

}  // namespace leash::server
