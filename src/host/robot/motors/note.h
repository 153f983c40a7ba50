// A note as it is saved: with a number that tells which of its two copies is the later.
#pragma once

#include <cstdint>
#include <string>

namespace leash::host {

struct Note {
  std::string text;
  std::uint64_t number = 0;

  // The number's upper half is drawn at random. Numbers of two series tell nothing of their order.
  [[nodiscard]] std::uint64_t series() const { return number >> 32; }
  static std::uint64_t begin_series(std::uint64_t random) { return random >> 33 << 32; }

  // The number is a JSON object's last key, or a last line. Any other text gets none.
  [[nodiscard]] std::string to_file() const;
  static Note from_file(std::string bytes);
};

}  // namespace leash::host
