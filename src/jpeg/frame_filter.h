// What a robot does with each of a camera's frames before it keeps or sends one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/result.h"
#include "jpeg/block_print.h"
#include "jpeg/picture.h"
#include "jpeg/row_print.h"

namespace leash::jpeg {

enum class Camera : std::uint8_t {
  kSensor,    // Its noise makes each picture differ from every other, all over.
  kRendered,  // It may rightly give the same bytes again, so nothing shows that it is stuck.
};

class FrameFilter {
 public:
  // Drivers fill up to so many buffers in turn. One that is stuck may go round all that it has.
  static constexpr std::size_t kMostBuffers = 32;

  // Where frames are kept for later, a hole must not be left for the server to find.
  explicit FrameFilter(Camera camera, Effort effort = Effort::kCountIfPadded)
      : camera_(camera), effort_(effort) {}

  // Cuts the padding off `frame`. Fails for one that is plainly damaged, or that holds bytes which
  // a sensor gave before, as only the robot can know. False for a sensor's first kMostBuffers
  // frames, which it may have been stuck on for hours. Bytes that are no JPEG are left as they are.
  Result<bool> clean(std::string& frame);
  // Likewise, by the pixels: a frozen picture would give a new JPEG at each new quality.
  Result<bool> check(const Raw& raw);

 private:
  // A picture's coded data, and where in the camera's buffer that lay.
  struct Data {
    std::string bytes;
    std::size_t offset = 0;
  };

  [[nodiscard]] static bool share_a_trace(const Data& one, const Data& other);
  Result<bool> compare(std::string_view frame, const std::optional<Picture>& picture);

  Camera camera_;
  Effort effort_;
  std::deque<Data> earlier_;
  // These reach further back.
  std::deque<std::size_t> seen_data_;
  std::deque<BlockPrint::Digests> seen_blocks_;
  std::deque<RowPrint> seen_raw_;
};

}  // namespace leash::jpeg
