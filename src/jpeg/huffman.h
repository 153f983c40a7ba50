// Steps through a sequential JPEG's coded blocks without making pixels of them (ITU-T T.81, F.2.2).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace leash::jpeg {

enum class Coefficients : std::uint8_t { kDc, kAc };

// One table of a DHT segment: the number of codes of each length from 1 to 16, then their symbols.
class HuffmanTable {
 public:
  // Empty unless the lengths make a prefix code.
  static std::optional<HuffmanTable> read(Coefficients kind, std::string_view definition);
  // The size of the definition that `bytes` start with. It may be more than they hold.
  static std::size_t size_of(std::string_view bytes);
  // The table that Motion JPEG implies when a frame has none (T.81, K.3). Empty if `id` is over 1.
  static std::string_view standard(Coefficients kind, int id);

  struct Code {
    std::uint8_t bits = 0;  // With the value's own bits after it. 0: there is no such code.
    std::uint8_t symbol = 0;
  };
  // The code that starts at the top of `window`.
  [[nodiscard]] Code at(std::uint64_t window) const {
    const Code code = short_codes_[window >> (64 - kShortBits)];
    return code.bits != 0 ? code : long_code(window);
  }

  // All the AC codes at the top of `window` that one look-up can tell, which halves the time.
  struct alignas(4) Stride {
    std::uint8_t bits = 0;
    std::uint8_t coefficients = 0;  // Over 63 if there are no such codes.
    bool ends_block = false;
  };
  [[nodiscard]] Stride stride_at(std::uint64_t window) const {
    return strides_[window >> (64 - kShortBits)];
  }

 private:
  static constexpr int kShortBits = 10;
  static constexpr int kLongestBits = 16;

  [[nodiscard]] Code long_code(std::uint64_t window) const;
  void find_strides();

  std::array<Code, 1 << kShortBits> short_codes_{};
  std::array<Stride, 1 << kShortBits> strides_{};
  std::string_view definition_;
};

// For each coefficient in coded order, one over the step that it is rounded to.
using Fineness = std::array<float, 64>;

struct BlockTables {
  const HuffmanTable* dc;
  const HuffmanTable* ac;
  const Fineness* fineness;
  std::ptrdiff_t component;  // The first is brightness.
};

// What some blocks hold, whatever their Huffman tables.
struct Content {
  std::uint64_t digest = 0;
  // The fineness of all AC coefficients that are not zero. Noise of one level in 255 changes about
  // that many of them from one picture to the next.
  float detail = 0;
  std::uint64_t last_block = 0;  // Its digest. 0: there is none yet.
  std::array<bool, 4> has_component{};
};
// Brightness, and then colour.
using Contents = std::array<Content, 2>;

// The blocks of one minimum coded unit, in order.
using Unit = std::span<const BlockTables>;

// The bytes between two markers.
class CodedData {
 public:
  explicit CodedData(std::string_view stuffed);

  enum class Step : std::uint8_t { kRead, kEnded, kInvalid };
  // After anything but kRead, the position is of no use.
  Step skip(Unit unit);
  // Likewise, in twice the time, and adds the blocks to `contents`.
  Step take(Unit unit, Contents& contents);

  // The bytes that have been read, in whole or in part, and those that have not.
  [[nodiscard]] std::string_view read() const { return bytes().substr(0, (bit_ + 7) / 8); }
  [[nodiscard]] std::string_view unread() const { return bytes().substr((bit_ + 7) / 8); }
  // Encoders fill their last byte with ones, and a few with zeros.
  [[nodiscard]] bool at_fill_bits() const;

 private:
  [[nodiscard]] std::string_view bytes() const { return {padded_.data(), size_}; }
  template <typename ReadBlock>
  Step walk(Unit unit, const ReadBlock& read_block);

  std::string padded_;  // Without its stuffing, and with room to read past the end.
  std::size_t size_ = 0;
  std::size_t bit_ = 0;
};

}  // namespace leash::jpeg
