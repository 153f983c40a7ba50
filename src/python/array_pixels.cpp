#include "python/array_pixels.h"

#include <fmt/ranges.h>
#include <libyuv/convert_from_argb.h>
#include <libyuv/planar_functions.h>

#include <algorithm>

#include "jpeg/raw.h"

namespace leash::python {
namespace {

namespace py = pybind11;

// `across` is the bytes from one pixel to the next, and `within` from one of its channels to the
// next.
void gather_row(const std::uint8_t* row, py::ssize_t across, py::ssize_t within, int width,
                int channels, std::uint8_t* out) {
  int done = width;
  if (across == channels && within == 1) {
    std::copy_n(row, width * channels, out);
  } else if (channels == 3 && across == 3 && within == -1) {  // bgr[..., ::-1]
    libyuv::RAWToRGB24(row - 2, 0, out, 0, width, 1);
  } else if (channels == 3 && across == 1) {  // PyTorch's planes, transposed.
    libyuv::MergeRGBPlane(row, 0, row + within, 0, row + 2 * within, 0, out, 0, width, 1);
  } else if (channels == 3 && across == 4 && within == 1) {  // rgba[..., :3]
    libyuv::ARGBToRGB24(row, 0, out, 0, --done, 1);  // The last pixel may have no fourth byte.
  } else {
    done = 0;
  }
  for (int channel = 0; channel < channels; ++channel) {
    for (int x = done; x < width; ++x)
      out[x * channels + channel] = row[x * across + channel * within];
  }
}

}  // namespace

Pixels pixels_of(const py::buffer_info& array, const std::string& format, std::string& spare) {
  const Result<PixelFormat> layout = jpeg::find_format(format);
  if (!layout) throw py::value_error(layout.error().message);
  if (array.itemsize != 1 || !array.format.ends_with('B')) {
    throw py::value_error("pixels must be of the type uint8, from 0 to 255");
  }
  const int channels = jpeg::pixel_bytes(*layout);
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
  for (py::ssize_t y = 0; y < shape[0] && row > 0; ++y) {
    gather_row(static_cast<const std::uint8_t*>(array.ptr) + y * array.strides[0], array.strides[1],
               array.strides.back(), static_cast<int>(shape[1]), channels,
               reinterpret_cast<std::uint8_t*>(&spare[y * row]));
  }
  return at(spare.data(), row);
}

}  // namespace leash::python
