// A note as it is saved: with a number that tells which of its two copies is the later.
#pragma once

#include <cstdint>
#include <string>

namespace leash::host {

struct Note {
  std::string text;
  std::uint64_t number = 0;

  // The number is a JSON object's last key, or a last line. Any other text gets none.
  [[nodiscard]] std::string to_file() const;
  static Note from_file(std::string bytes);
};

}  // namespace leash::host
