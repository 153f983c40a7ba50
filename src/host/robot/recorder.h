// Gives each frame to the clips, and those whose plans are admitted to the ring of images.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "retention/clipper.h"
#include "robot/robot.h"

namespace leash::host {

class Recorder {
 public:
  using KeepImage = std::function<void(log::Image)>;
  using Film = std::function<void(retention::Shot)>;

  // Either may be empty.
  Recorder(KeepImage keep_image, Film film)
      : keep_image_(std::move(keep_image)), film_(std::move(film)) {}

  // Straight after Robot::on_frame(). `raws` are as in retention::Shot.
  void on_frame(Instant now, WallTime wall, const robot::Robot& robot,
                const robot::CameraFrame& frame, std::vector<jpeg::SharedRaw> raws, bool sent);
  void on_admitted(std::uint64_t frame);
  [[nodiscard]] bool is_on() const { return keep_image_ || film_; }

 private:
  KeepImage keep_image_;
  Film film_;
  std::deque<retention::Shot> sent_;  // Those that plans may still come from, oldest first.
  std::uint64_t goal_digest_ = 0;
  std::shared_ptr<const std::string> goal_;
};

}  // namespace leash::host
