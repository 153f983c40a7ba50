#include "jpeg/encoder.h"

#include <cstdio>  // jpeglib.h needs it first.

#include <jpeglib.h>
#include <libyuv/convert_argb.h>
#include <libyuv/scale_argb.h>

#include <algorithm>
#include <cassert>
#include <cstdlib>
#include <utility>

namespace leash::jpeg {
namespace {

// Rows with no padding.
struct Bitmap {
  const std::uint8_t* bytes;
  int width;
  int height;
  J_COLOR_SPACE order;
};

std::string compress(Bitmap bitmap, int quality) {
  jpeg_error_mgr errors{};
  jpeg_compress_struct state{};
  state.err = jpeg_std_error(&errors);
  jpeg_create_compress(&state);
  unsigned char* bytes = nullptr;
  unsigned long size = 0;
  jpeg_mem_dest(&state, &bytes, &size);
  state.image_width = bitmap.width;
  state.image_height = bitmap.height;
  state.input_components = bitmap.order == JCS_RGB ? 3 : 4;
  state.in_color_space = bitmap.order;
  jpeg_set_defaults(&state);
  jpeg_set_quality(&state, quality, TRUE);
  jpeg_start_compress(&state, TRUE);
  while (state.next_scanline < state.image_height) {
    auto* row = const_cast<JSAMPROW>(bitmap.bytes) +
                std::size_t{state.next_scanline} * bitmap.width * state.input_components;
    jpeg_write_scanlines(&state, &row, 1);
  }
  jpeg_finish_compress(&state);
  jpeg_destroy_compress(&state);
  std::string jpeg(reinterpret_cast<const char*>(bytes), size);
  std::free(bytes);
  return jpeg;
}

std::uint8_t* room_for(int width, int height, std::vector<std::uint8_t>& memory) {
  memory.resize(std::max(memory.size(), std::size_t{4} * width * height));
  return memory.data();
}

// libyuv scales pixels of four bytes. It names formats by their last byte first.
Bitmap widen(const Raw& raw, int top, int rows, std::vector<std::uint8_t>& memory) {
  const int row = raw.row_bytes();
  const auto start_of = [&](std::ptrdiff_t line) {
    return reinterpret_cast<const std::uint8_t*>(raw.bytes.data()) + line * row;
  };
  const std::uint8_t* in = start_of(top);
  const auto through = [&](auto convert, auto... second_plane) {
    std::uint8_t* out = room_for(raw.width, rows, memory);
    convert(in, row, second_plane..., out, 4 * raw.width, raw.width, rows);
    return Bitmap{out, raw.width, rows, JCS_EXT_BGRX};
  };
  switch (raw.format) {
    case PixelFormat::kRgb8:
      return through(libyuv::RAWToARGB);
    case PixelFormat::kBgr8:
      return through(libyuv::RGB24ToARGB);
    case PixelFormat::kMono8:
      return through(libyuv::J400ToARGB);
    case PixelFormat::kYuyv:
      return through(libyuv::YUY2ToARGB);
    case PixelFormat::kUyvy:
      return through(libyuv::UYVYToARGB);
    case PixelFormat::kNv12:
      return through(libyuv::NV12ToARGB, start_of(raw.height + top / 2), row);
    case PixelFormat::kNv21:
      return through(libyuv::NV21ToARGB, start_of(raw.height + top / 2), row);
    case PixelFormat::kRgba8:
      return {in, raw.width, rows, JCS_EXT_RGBX};
    case PixelFormat::kBgra8:
      break;
  }
  return {in, raw.width, rows, JCS_EXT_BGRX};
}

Bitmap scale(Bitmap from, int width, int height, std::uint8_t* out) {
  libyuv::ARGBScale(from.bytes, 4 * from.width, from.width, from.height, out, 4 * width, width,
                    height, libyuv::kFilterBox);
  return {out, width, height, from.order};
}

// A strip at a time, so that the wide pixels never leave the cache.
Bitmap widen_and_halve(const Raw& raw, std::vector<std::uint8_t>& strip,
                       std::vector<std::uint8_t>& memory) {
  constexpr int kStripRows = 8;
  const int width = raw.width / 2;
  const int height = raw.height / 2;
  std::uint8_t* out = room_for(width, height, memory);
  J_COLOR_SPACE order{};
  for (int top = 0; top < height; top += kStripRows) {
    const int rows = std::min(kStripRows, height - top);
    order =
        scale(widen(raw, 2 * top, 2 * rows, strip), width, rows, out + std::size_t{4} * width * top)
            .order;
  }
  return {out, width, height, order};
}

std::pair<int, int> shrunk(const Raw& raw, Encoding box) {
  if (raw.width <= box.width && raw.height <= box.height) return {raw.width, raw.height};
  if (raw.width * box.height >= raw.height * box.width) {
    return {box.width, std::max(1, raw.height * box.width / raw.width)};
  }
  return {std::max(1, raw.width * box.height / raw.height), box.height};
}

}  // namespace

std::string encode_rgb(std::string_view rgb, int width, int height, int quality) {
  assert(rgb.size() == std::size_t{3} * width * height);
  return compress({reinterpret_cast<const std::uint8_t*>(rgb.data()), width, height, JCS_RGB},
                  quality);
}

std::string Encoder::encode(const Raw& raw, Encoding encoding) {
  const auto [width, height] = shrunk(raw, encoding);
  Bitmap bitmap = width <= raw.width / 2 && height <= raw.height / 2
                      ? widen_and_halve(raw, whole_, smaller_)
                      : widen(raw, 0, raw.height, whole_);
  // A step of more than a half would skip pixels, and could lose a thin post.
  while (bitmap.width != width || bitmap.height != height) {
    const int next_width = std::max(width, bitmap.width / 2);
    const int next_height = std::max(height, bitmap.height / 2);
    std::uint8_t* out =
        room_for(next_width, next_height, bitmap.bytes == smaller_.data() ? whole_ : smaller_);
    bitmap = scale(bitmap, next_width, next_height, out);
  }
  return compress(bitmap, encoding.quality);
}

}  // namespace leash::jpeg
