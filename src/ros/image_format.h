// Whether a sensor_msgs/CompressedImage decodes to the picture that the camera saw.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace leash::ros {

// `format` is the message's: "jpeg", or "ORIGINAL; jpeg compressed ENCODED", where the last word
// may be missing. Says what to mend if a JPEG decoder would give the model wrong pixels.
std::optional<std::string> find_image_fault(std::string_view format, std::string_view bytes);

}  // namespace leash::ros
