// Tells a whole JPEG from a damaged one, and from the padding around it. Decoders do not: they make
// up what is missing, and warn of that as they do of a webcam's harmless habits.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "jpeg/block_print.h"

namespace leash::jpeg {

// Its views point into the bytes that were examined.
struct Picture {
  std::string_view bytes;  // From the start marker to the last byte of data.
  std::string_view data;   // The end of `bytes`, from the first scan's data on.
  std::string_view exif;   // The APP1 segment's body, if there is one.
  int width = 0;
  int height = 0;
  bool progressive = false;  // Its blocks are never counted: only a decoder can miss them.
  // So many of its last bytes are all alike, and only a decoder can tell whether they are padding.
  std::size_t doubtful_bytes = 0;

  // With its end marker, and nothing after that.
  [[nodiscard]] std::string file() const { return std::string(bytes).append("\xff\xd9"); }
};

enum class Effort : std::uint8_t {
  kCountIfPadded,  // Microseconds, for a picture that ends as it should.
  kCount,          // About a third of the time that decoding takes.
};

// Empty for bytes in which no decoder would find a picture. An error if they hold a damaged one.
Result<std::optional<Picture>> examine(std::string_view bytes, Effort effort);
// Adds the blocks to `parts`, as far as they can be read. Fails as examine() does with kCount.
Result<> read_parts(std::string_view bytes, BlockPrint::Parts& parts);

}  // namespace leash::jpeg
