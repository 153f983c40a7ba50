// The recent images, for models that look back.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "units/units.h"

namespace leash::host {

struct PastFrames {
  // How many earlier images go with the newest. They let a model see motion, and that gain was not
  // measured. They are off by default because each adds an image's bytes to every frame. Set it for
  // a model that takes several frames (journal/bugs/past-frames-never-age.md).
  int count = 0;
  Duration apart{};  // The least time from each to the next.
};

class PastImages {
 public:
  explicit PastImages(PastFrames wanted) : wanted_(wanted) {}

  // Those that go with an image captured then, oldest first. Valid until the next add().
  [[nodiscard]] std::vector<std::string_view> before(Instant captured) const;
  void add(Instant captured, std::string_view jpeg);

 private:
  // The camera has paused or started over, so the images so far are no history of this one.
  [[nodiscard]] bool breaks_off(Instant captured) const;

  struct Image {
    Instant captured;
    std::string jpeg;
  };

  PastFrames wanted_;
  std::deque<Image> images_;   // Newest first.
  std::deque<Duration> gaps_;  // Between the latest images.
};

}  // namespace leash::host
