// JPEGs as cameras make them.
#pragma once

#include <cstdio>  // jpeglib.h needs it first.

#include <jpeglib.h>

#include <cmath>
#include <cstdlib>
#include <string>

#include "base/random.h"

namespace leash::models {

struct Shot {
  int width = 160;
  int height = 120;
  std::uint64_t seed = 1;  // Of the sensor's noise.
  double pan = 0;          // Of the scene.
  int flat_rows = 0;       // At the bottom.
  int across = 2;          // Luma blocks in a unit.
  int down = 1;
  int restart_rows = 0;
  bool grey = false;
  bool optimised = false;
  bool progressive = false;
};

inline std::string compress(std::string rgb, const Shot& shot) {
  jpeg_error_mgr errors{};
  jpeg_compress_struct state{};
  state.err = jpeg_std_error(&errors);
  jpeg_create_compress(&state);
  unsigned char* bytes = nullptr;
  unsigned long size = 0;
  jpeg_mem_dest(&state, &bytes, &size);
  state.image_width = shot.width;
  state.image_height = shot.height;
  state.input_components = 3;
  state.in_color_space = JCS_RGB;
  jpeg_set_defaults(&state);
  state.comp_info[0].h_samp_factor = shot.across;
  state.comp_info[0].v_samp_factor = shot.down;
  if (shot.grey) jpeg_set_colorspace(&state, JCS_GRAYSCALE);
  if (shot.progressive) jpeg_simple_progression(&state);
  state.restart_in_rows = shot.restart_rows;
  state.optimize_coding = shot.optimised ? TRUE : FALSE;
  jpeg_start_compress(&state, TRUE);
  for (std::size_t y = 0; y < state.image_height; ++y) {
    auto* row = reinterpret_cast<JSAMPROW>(&rgb[y * shot.width * 3]);
    jpeg_write_scanlines(&state, &row, 1);
  }
  jpeg_finish_compress(&state);
  jpeg_destroy_compress(&state);
  std::string jpeg(reinterpret_cast<const char*>(bytes), size);
  std::free(bytes);
  return jpeg;
}

inline std::string photograph(const Shot& shot = {}) {
  Random random(shot.seed);
  std::string rgb;
  for (int y = 0; y < shot.height - shot.flat_rows; ++y) {
    for (int x = 0; x < 3 * shot.width; ++x) {
      const double wave = std::sin(x * 0.03 + x % 3 + shot.pan) * std::cos(y * 0.07);
      rgb += static_cast<char>(std::lround(128 + 70 * wave + random.uniform(-30, 30)));
    }
  }
  rgb.resize(std::size_t{3} * shot.width * shot.height, '\x40');
  return compress(rgb, shot);
}

}  // namespace leash::models
