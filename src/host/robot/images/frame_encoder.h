// Makes JPEGs of a frame's raw pictures, at the quality that the radio has room for.
#pragma once

#include <string>
#include <vector>

#include "host/robot/images/cameras.h"
#include "jpeg/encoder.h"

namespace leash::host {

struct PixelOptions {
  jpeg::Encoding best;
  // While the radio is short, quality falls as far as this. At 40, frames are about half the size
  // that they are at 80. By default it does not fall, since only the operator knows what the model
  // can still steer by. Set it once a replay has shown that (journal/raw-cameras.md).
  int least_quality = best.quality;
};

class FrameEncoder {
 public:
  explicit FrameEncoder(PixelOptions options) : options_(options), encoding_(options.best) {}

  // Call it with each frame.
  void follow_radio(Instant now, bool is_short);
  // Puts a JPEG in the place of each raw picture. They are valid until the next call.
  void encode(Cameras::Frame& frame);
  std::string encode(const jpeg::Raw& picture) { return encoder_.encode(picture, encoding_); }
  // What the last frame's raw pictures came to. 0 before the first at this quality.
  [[nodiscard]] std::size_t last_bytes() const { return last_bytes_; }
  [[nodiscard]] int quality() const { return encoding_.quality; }

 private:
  PixelOptions options_;
  jpeg::Encoding encoding_;
  jpeg::Encoder encoder_;
  std::vector<std::string> jpegs_;
  std::size_t last_bytes_ = 0;
  bool was_short_ = false;
  Instant since_;  // The last change, of the radio or the quality.
};

}  // namespace leash::host
