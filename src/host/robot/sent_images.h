// The images that plans may still come from, so that those of an admitted plan can be kept.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>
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
    goals_.try_emplace(pilot.goal_digest(), pilot.goal_image());
  }

  void forget_before(Instant captured) {
    while (!sent_.empty() && sent_.front().first < captured) sent_.pop_front();
    if (goals_.size() < 2) return;
    std::erase_if(goals_, [this](const auto& goal) {
      return std::ranges::none_of(
          sent_, [&](auto& one) { return one.second.goal_digest() == goal.first; });
    });
  }

  std::optional<log::Image> take(std::uint64_t frame) {
    const auto found =
        std::ranges::find(sent_, frame, [](auto& one) { return one.second.frame(); });
    if (found == sent_.end()) return std::nullopt;
    log::Image image = std::move(found->second);
    sent_.erase(sent_.begin(), std::next(found));
    image.set_goal(goals_.at(image.goal_digest()));
    return image;
  }

 private:
  std::deque<std::pair<Instant, log::Image>> sent_;  // Oldest first.
  std::map<std::uint64_t, std::string> goals_;       // Theirs, by digest.
};

}  // namespace leash::host
