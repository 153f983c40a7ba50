// A camera's picture as it lies in memory. See docs/cameras.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace leash {

// Each is named for the order of its bytes. YUV is BT.601, with brightness from 16 to 235.
enum class PixelFormat : std::uint8_t {
  kRgb8,
  kBgr8,  // OpenCV's.
  kRgba8,
  kBgra8,
  kMono8,
  kYuyv,  // Most webcams'. It and the next need an even width.
  kUyvy,
  kNv12,  // Rows of Y, and straight after them half as many rows of U and V. Both sides are even.
  kNv21,
};

// It only points at the bytes.
struct Pixels {
  Pixels(const void* first_byte, std::size_t bytes, int columns, int rows, PixelFormat layout,
         std::size_t stride = 0)
      : data(first_byte),
        size(bytes),
        width(columns),
        height(rows),
        format(layout),
        row_bytes(stride) {}

  const void* data;
  std::size_t size;  // Of all that may be read.
  int width;
  int height;
  PixelFormat format;
  std::size_t row_bytes;  // From the start of one row to the next. 0: rows have no padding.
};

}  // namespace leash
