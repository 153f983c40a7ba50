// What a robot does with each of a camera's frames before it keeps or sends one.
#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>

#include "base/result.h"

namespace leash::jpeg {

class FrameFilter {
 public:
  // Cuts the padding off `frame`. Fails for one that is plainly damaged, or that ends in an earlier
  // frame's bytes, which only the robot can know. Bytes that are no JPEG are left as they are.
  Result<> clean(std::string& frame);

 private:
  // A picture's data, and where in the camera's buffer it lay.
  struct Earlier {
    std::size_t offset;
    std::string data;
  };

  [[nodiscard]] static bool ends_in(const Earlier& earlier, std::size_t offset,
                                    std::string_view data);

  std::deque<Earlier> earlier_;
};

}  // namespace leash::jpeg
