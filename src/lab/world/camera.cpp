#include "lab/world/camera.h"

#include <algorithm>
#include <cassert>
#include <cmath>
#include <cstring>

#include "base/random.h"
#include "jpeg/encoder.h"

namespace leash::lab {
namespace {

using namespace std::string_literals;

constexpr std::size_t kSegmentHeadBytes = 4;
constexpr std::size_t kMaxCommentBytes = 60'000;
constexpr std::size_t kStateOffset = 2 + kSegmentHeadBytes;
constexpr std::size_t kBlocks = 28 * 28;

std::string segment(char marker, const std::string& body) {
  const std::size_t length = body.size() + 2;
  return std::string{'\xff', marker, static_cast<char>(length >> 8), static_cast<char>(length)} +
         body;
}

// Each Huffman table has one code, a zero bit, for "no change" or "end of block".
std::string grey_image() {
  const std::string one_code = "\x01"s + std::string(16, '\0');
  return segment('\xdb', "\x00"s + std::string(64, '\x01')) +        // Quantization.
         segment('\xc0', "\x08\x00\xe0\x00\xe0\x01\x01\x11\x00"s) +  // 224x224, one component.
         segment('\xc4', "\x00"s + one_code + "\x10"s + one_code) +  // DC and AC tables.
         segment('\xda', "\x01\x01\x00\x00\x3f\x00"s) +              // Start of scan.
         std::string(kBlocks * 2 / 8, '\0') + "\xff\xd9";
}

// Without its first marker. Empty if not even the coarsest fits.
std::string detailed_image(std::size_t most_bytes) {
  constexpr int kSide = 224;
  Random random(most_bytes);
  std::string rgb(std::size_t{3} * kSide * kSide, '\0');
  for (std::size_t i = 0; i < rgb.size(); ++i) {
    rgb[i] = static_cast<char>(i / 3 % kSide * (i % 3) / 3 + random() % 64);
  }
  for (int quality = 95; quality > 0; quality -= 5) {
    const std::string jpeg = jpeg::encode_rgb(rgb, kSide, kSide, quality);
    if (jpeg.size() <= most_bytes) return jpeg.substr(2);
  }
  return "";
}

}  // namespace

Shutter::Shutter(const Scenario& scenario, NodeIndex robot)
    : period_us_(1e6 / scenario.robot_group(robot).camera_fps) {
  if (scenario.robot_group(robot).in_step) return;
  clock_ = scenario.nodes[robot].clock;
  phase_ = Random(stable_hash("shutter", scenario.nodes[robot].seed)).uniform();
}

Duration Shutter::next_capture(Duration time) const {
  const auto now_us = static_cast<double>(clock_.read(time).time_since_epoch().count());
  // Half a microsecond on, since the last capture was rounded to a whole one.
  const double count = std::floor((now_us + 0.5) / period_us_ - phase_) + 1;
  const Instant capture{Duration(std::llround((count + phase_) * period_us_))};
  return std::max(time + 1us, clock_.reaches(capture));
}

StateVector state_of(const Motion& motion) {
  return {static_cast<float>(motion.pose.position.x_m),
          static_cast<float>(motion.pose.position.y_m), static_cast<float>(motion.pose.yaw_rad),
          static_cast<float>(motion.velocity.linear_um_s / 1e6),
          static_cast<float>(motion.velocity.angular_urad_s / 1e6)};
}

Picture::Picture(std::size_t bytes, bool detailed) : jpeg_("\xff\xd8") {
  constexpr std::size_t kLeastPadding = 64;
  assert(bytes >= 512);
  std::string image = detailed ? detailed_image(bytes - kLeastPadding) : "";
  if (image.empty()) image = grey_image();
  // Noise, since a real image does not compress either.
  Random random(bytes);
  const std::size_t padding = bytes - jpeg_.size() - image.size();
  const std::size_t comments = padding / kMaxCommentBytes + 1;
  for (std::size_t i = 0; i < comments; ++i) {
    std::string noise((padding + i) / comments - kSegmentHeadBytes, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(random() % 255); });
    jpeg_ += segment('\xfe', noise);
  }
  jpeg_ += image;
}

const std::string& Picture::take(FrameNumber frame, const StateVector& state) {
  std::memcpy(&jpeg_[kStateOffset], state.data(), sizeof state);
  std::memcpy(&jpeg_[kStateOffset + sizeof state], &frame, sizeof frame);
  return jpeg_;
}

}  // namespace leash::lab
