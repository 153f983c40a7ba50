#include "python/array_pixels.h"

#include <fmt/ranges.h>

#include <array>

#include "jpeg/raw.h"

namespace leash::python {
namespace {

namespace py = pybind11;

template <int kChannels>
void gather(const py::buffer_info& array, char* out) {
  const py::ssize_t width = array.shape[1];
  const py::ssize_t across = array.strides[1];
  const py::ssize_t within = array.strides.back();
  for (py::ssize_t y = 0; y < array.shape[0]; ++y) {
    const char* row = static_cast<const char*>(array.ptr) + y * array.strides[0];
    for (py::ssize_t x = 0; x < width; ++x) {
#pragma GCC unroll 4
      for (int channel = 0; channel < kChannels; ++channel) {
        *out++ = row[x * across + channel * within];
      }
    }
  }
}

}  // namespace

Pixels pixels_of(const py::buffer_info& array, const std::string& format, std::string& spare) {
  const Result<PixelFormat> layout = jpeg::find_format(format);
  if (!layout) throw py::value_error(layout.error().message);
  if (array.itemsize != 1 || !array.format.ends_with('B')) {
    throw py::value_error("pixels must be of the type uint8, from 0 to 255");
  }
  const py::ssize_t channels = jpeg::pixel_bytes(*layout);
  const bool planes = jpeg::has_two_planes(*layout);
  const auto& shape = array.shape;
  const bool fits = array.ndim == 3 ? shape[2] == channels : array.ndim == 2 && channels == 1;
  const py::ssize_t height = !fits ? 0 : planes ? shape[0] / 3 * 2 : shape[0];
  if (!fits || (planes && shape[0] % 3 != 0) || std::max(height, shape[1]) > jpeg::kMaxRawSide) {
    throw py::value_error(fmt::format(
        "{} needs the shape [height{}, width{}], with sides of up to {}, and the array's is [{}]",
        format, planes ? " * 3 / 2" : "", channels > 1 ? fmt::format(", {}", channels) : "",
        jpeg::kMaxRawSide, fmt::join(shape, ", ")));
  }
  const py::ssize_t row = shape[1] * channels;
  const auto at = [&](const void* data, py::ssize_t stride) {
    return Pixels(data, (shape[0] - 1) * stride + row, static_cast<int>(shape[1]),
                  static_cast<int>(height), *layout, stride);
  };
  if (array.strides[0] >= row && array.strides[1] == channels && array.strides.back() == 1) {
    return at(array.ptr, array.strides[0]);
  }
  spare.resize(shape[0] * row);
  std::array{gather<1>, gather<2>, gather<3>, gather<4>}.at(channels - 1)(array, spare.data());
  return at(spare.data(), row);
}

}  // namespace leash::python
