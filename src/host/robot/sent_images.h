// The images that plans may still come from, so that those of an admitted plan can be kept.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "log/record.pb.h"
#include "robot/robot.h"

namespace leash::host {

class SentImages {
 public:
  void add(const robot::CameraFrame& frame, const robot::Pilot& pilot) {
    log::Image& image = sent_.emplace_back(frame.captured, log::Image()).second;
    image.set_boot(static_cast<std::uint64_t>(pilot.settings().boot));
    image.set_frame(static_cast<std::uint64_t>(frame.number));
    image.set_jpeg(frame.image.data(), frame.image.size());
    for (const auto& [camera, jpeg] : frame.views) {
      log::Image::View& view = *image.add_views();
      view.set_camera(camera.data(), camera.size());
      view.set_jpeg(jpeg.data(), jpeg.size());
    }
    image.set_goal_digest(pilot.goal_digest());
    if (pilot.goal_digest() != kept_goal_) image.set_goal(pilot.goal_image());
  }

  void forget_before(Instant captured) {
    while (!sent_.empty() && sent_.front().first < captured) sent_.pop_front();
  }

  // Only the first that is taken for a goal image holds that.
  std::optional<log::Image> take(std::uint64_t frame) {
    const auto found =
        std::ranges::find(sent_, frame, [](auto& one) { return one.second.frame(); });
    if (found == sent_.end()) return std::nullopt;
    log::Image image = std::move(found->second);
    sent_.erase(sent_.begin(), std::next(found));
    if (std::exchange(kept_goal_, image.goal_digest()) == image.goal_digest()) image.clear_goal();
    return image;
  }

 private:
  std::deque<std::pair<Instant, log::Image>> sent_;  // Oldest first.
  std::uint64_t kept_goal_ = 0;
};

}  // namespace leash::host
