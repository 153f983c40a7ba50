// What a robot does with each of a camera's frames before it keeps or sends one.
#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>

#include "base/result.h"
#include "jpeg/picture.h"

namespace leash::jpeg {

class FrameFilter {
 public:
  FrameFilter() = default;
  // Where frames are kept for later, a hole must not be left for the server to find.
  explicit FrameFilter(Effort effort) : effort_(effort) {}

  // Cuts the padding off `frame`. Fails for one that is plainly damaged, or that holds an earlier
  // frame's bytes, which only the robot can know. Bytes that are no JPEG are left as they are.
  Result<> clean(std::string& frame);

 private:
  // A picture's data, and where in the camera's buffer it lay.
  struct Earlier {
    std::size_t offset;
    std::string data;
  };

  [[nodiscard]] static bool holds_part_of(const Earlier& earlier, std::size_t offset,
                                          std::string_view data);

  Effort effort_ = Effort::kCountIfPadded;
  std::deque<Earlier> earlier_;
};

}  // namespace leash::jpeg
