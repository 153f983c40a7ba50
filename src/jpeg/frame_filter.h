// What a robot does with each of a camera's frames before it keeps or sends one.
#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <utility>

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
  // A picture, and where in the camera's buffer its data lay.
  struct Frame {
    std::string file;
    std::size_t offset = 0;
    std::size_t size = 0;

    // Its data between those places of the buffer.
    [[nodiscard]] std::string_view data(std::size_t begin, std::size_t end) const;
    bool operator==(const Frame&) const = default;
  };

  [[nodiscard]] static std::pair<std::string_view, std::string_view> overlap(const Frame& one,
                                                                             const Frame& other);
  bool is_torn(const Frame& frame);
  bool has_a_trace(const Frame& frame);

  Effort effort_ = Effort::kCountIfPadded;
  std::deque<Frame> earlier_;
  int copies_of_last_ = 0;
  Frame torn_;  // The last frame, if it seemed so.
  int copies_of_torn_ = 0;
  int credit_ = 0;  // It rises with each frame that has no trace of another.
  bool last_had_trace_ = false;
};

}  // namespace leash::jpeg
