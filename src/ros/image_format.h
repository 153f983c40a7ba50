// Whether a ROS message's bytes give the picture that the camera saw.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "jpeg/raw.h"

namespace leash::ros {

// `format` is the message's: "jpeg", or "ORIGINAL; jpeg compressed ENCODED", where the last word
// may be missing. Says what to mend if a JPEG decoder would give the model wrong pixels.
std::optional<std::string> find_image_fault(std::string_view format, std::string_view bytes);

// From the `encoding` of a sensor_msgs/Image.
Result<PixelFormat> find_pixel_format(std::string_view encoding);
// For pixels that take_pixels() accepts. A ROS image's size is exact, so spare bytes are padding
// that `step` or `height` leaves out, and the pixels are not where those say.
Result<> check_no_spare_bytes(const Pixels& pixels);

}  // namespace leash::ros
