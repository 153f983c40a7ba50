#include "models/inputs/codec.h"

#include <cstdio>  // jpeglib.h needs it first.

#include <jerror.h>
#include <jpeglib.h>

#include <array>
#include <csetjmp>

#include "jpeg/encoder.h"

namespace leash::models {
namespace {

// libjpeg leaves a failed call only by a jump.
struct Decoder {
  jpeg_decompress_struct state{};
  jpeg_error_mgr errors{};
  std::jmp_buf on_error{};
  bool counted = false;
};

[[noreturn]] void give_up(j_common_ptr state) {
  std::longjmp(static_cast<Decoder*>(state->client_data)->on_error, 1);
}

// Once every block has been counted, no warning can mean that pixels are missing.
void judge_message(j_common_ptr state, int level) {
  constexpr int kStrayBytes = 16;
  const jpeg_error_mgr& error = *state->err;
  const bool harmless =
      error.msg_code == JWRN_JFIF_MAJOR || error.msg_code == JWRN_ADOBE_XFORM ||
      (error.msg_code == JWRN_EXTRANEOUS_DATA && error.msg_parm.i[0] <= kStrayBytes);
  if (level < 0 && !harmless && !static_cast<Decoder*>(state->client_data)->counted) give_up(state);
}

// Nothing here may have a destructor.
bool run_decoder(Decoder& decoder, std::string_view file, Size size, int halvings, Canvas canvas) {
  jpeg_decompress_struct& state = decoder.state;
  if (setjmp(decoder.on_error) != 0) return false;
  jpeg_create_decompress(&state);
  jpeg_mem_src(&state, reinterpret_cast<const unsigned char*>(file.data()), file.size());
  jpeg_read_header(&state, TRUE);
  if (Size{static_cast<int>(state.image_width), static_cast<int>(state.image_height)} != size) {
    ERREXIT(&state, JERR_SOF_DUPLICATE);
  }
  state.scale_denom = 1U << halvings;
  state.out_color_space = canvas.pixel_bytes == 3 ? JCS_EXT_RGB : JCS_EXT_RGBX;
  jpeg_start_decompress(&state);
  while (state.output_scanline < state.output_height) {
    JSAMPROW row = canvas.corner + std::size_t{state.output_scanline} * canvas.row_bytes;
    jpeg_read_scanlines(&state, &row, 1);
  }
  return true;
}

Result<> decode_without(std::size_t last_bytes, jpeg::Picture picture, int halvings,
                        Canvas canvas) {
  picture.bytes.remove_suffix(last_bytes);
  Decoder decoder{.counted = !picture.progressive};
  decoder.state.err = jpeg_std_error(&decoder.errors);
  decoder.state.client_data = &decoder;
  decoder.errors.error_exit = give_up;
  decoder.errors.emit_message = judge_message;
  const bool whole =
      run_decoder(decoder, picture.file(), {picture.width, picture.height}, halvings, canvas);
  std::array<char, JMSG_LENGTH_MAX> why{};
  if (!whole) {
    decoder.errors.format_message(reinterpret_cast<j_common_ptr>(&decoder.state), why.data());
  }
  jpeg_destroy_decompress(&decoder.state);
  if (!whole) return fail("the image is no whole JPEG: {}", why.data());
  return {};
}

}  // namespace

// A run at the end is padding if the picture needs none of it, and its own if it needs just all.
Result<> decompress(const jpeg::Picture& picture, int halvings, Canvas canvas) {
  Result<> without_run = decode_without(picture.doubtful_bytes, picture, halvings, canvas);
  if (without_run || picture.doubtful_bytes == 0 || decode_without(1, picture, halvings, canvas)) {
    return without_run;
  }
  return decode_without(0, picture, halvings, canvas);
}

std::string encode_jpeg(std::string_view rgb, int width, int height, int quality) {
  return jpeg::encode_rgb(rgb, width, height, quality);
}

}  // namespace leash::models
