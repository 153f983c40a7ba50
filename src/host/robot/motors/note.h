// A note as it is saved: with a number that tells which of its two copies is the later.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace leash::host {

struct Note {
  std::string text;
  std::uint64_t number = 0;
  // The last boots that wrote it, oldest first. Each is the lower half of the number that it began
  // from, and then 32 random bits. After a restore, two boots can count on from one number.
  std::vector<std::uint64_t> boots;

  // The number's upper half is drawn at random. Numbers of two series tell nothing of their order.
  [[nodiscard]] std::uint64_t series() const { return number >> 32; }
  static std::uint64_t begin_series(std::uint64_t random) { return random >> 33 << 32; }

  void begin_boot(std::uint32_t random);
  // For a note of its series with no higher number. Nothing, if that was too many boots ago.
  [[nodiscard]] std::optional<bool> follows_from(const Note& other) const;

  // The numbers are a JSON object's last key, or a last line. Any other text gets none.
  [[nodiscard]] std::string to_file() const;
  static Note from_file(std::string bytes);
};

}  // namespace leash::host
