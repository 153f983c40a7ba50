// Joins the images of a robot's cameras, which come one by one, into frames.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "jpeg/raw.h"
#include "robot/robot.h"
#include "units/units.h"

namespace leash::host {

class Cameras {
 public:
  static constexpr std::size_t kMaxOthers = 7;

  // Valid until the next add().
  struct Frame {
    Instant captured;       // Of its oldest image, since a plan is only as fresh as that.
    Instant main_captured;  // Of `image`.
    std::string_view image;
    std::span<const float> state;
    std::vector<robot::View> views;
    std::vector<jpeg::SharedRaw> raws;  // As in retention::Shot. Empty if all are JPEGs.
  };

  // Besides the main camera, whose name is empty.
  explicit Cameras(const std::vector<std::string>& others);

  [[nodiscard]] bool has(std::string_view camera) const;
  // A frame, once each camera has given a new image, unless one more would bring them closer in
  // time. `state` goes with the main camera's. An image that is no newer than its camera's last is
  // dropped. A `raw` one stands in place of `jpeg`.
  std::optional<Frame> add(Instant now, std::string_view camera, Instant captured,
                           std::string_view jpeg, std::span<const float> state,
                           jpeg::SharedRaw raw = {});
  // Names those with no image since `time`, for the operator. Empty if there is only one camera.
  [[nodiscard]] std::string name_those_behind(Instant time) const;

 private:
  struct Camera {
    std::string name;
    std::string jpeg;
    leash::jpeg::SharedRaw raw;
    Instant captured;
    Instant arrived;
    Duration period{};
    bool seen = false;
    bool is_new = false;
  };

  [[nodiscard]] bool worth_waiting(Instant now) const;

  std::vector<Camera> cameras_;  // The main one first.
  std::vector<float> state_;
  std::size_t waits_ = 0;  // For this frame.
};

}  // namespace leash::host
