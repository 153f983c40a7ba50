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
  // Only its words, its cause and whether it repeats are set.
  using KeepClip = std::function<void(retention::Incident)>;

  // Any may be empty.
  Recorder(KeepImage keep_image, Film film, KeepClip keep_clip)
      : keep_image_(std::move(keep_image)),
        film_(std::move(film)),
        keep_clip_(std::move(keep_clip)) {}

  // Straight after Robot::on_frame(). `raws` are as in retention::Shot.
  void on_frame(Instant now, WallTime wall, const robot::Robot& robot,
                const robot::CameraFrame& frame, std::vector<jpeg::SharedRaw> raws, bool sent);
  // After each tick's report, since a bumper's press may last only one.
  void watch(Instant now, const robot::Pilot& pilot, const guard::Report& report);
  void on_admitted(std::uint64_t frame);
  [[nodiscard]] bool is_on() const { return keep_image_ || film_; }

 private:
  void look_for_halt(Instant now, const robot::Pilot& pilot);
  void look_for_takeover(Instant now, const robot::Pilot& pilot, bool moves);

  KeepImage keep_image_;
  Film film_;
  KeepClip keep_clip_;
  std::uint64_t takeover_ = 0;
  Instant takeover_told_;
  log::Reasons halts_ = 0;
  bool has_filmed_ = false;
  bool has_started_ = false;  // A tick has followed the first frame.
  bool has_run_free_ = false;
  std::deque<retention::Shot> sent_;  // Those that plans may still come from, oldest first.
  std::uint64_t goal_digest_ = 0;
  std::shared_ptr<const std::string> goal_;
};

}  // namespace leash::host
