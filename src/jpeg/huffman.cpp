#include "jpeg/huffman.h"

#include <endian.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace leash::jpeg {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kLumaDc =
    "\x00\x01\x05\x01\x01\x01\x01\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x01\x02\x03\x04\x05"
    "\x06\x07\x08\x09\x0a\x0b"sv;
constexpr std::string_view kChromaDc =
    "\x00\x03\x01\x01\x01\x01\x01\x01\x01\x01\x01\x00\x00\x00\x00\x00\x00\x01\x02\x03\x04\x05"
    "\x06\x07\x08\x09\x0a\x0b"sv;
constexpr std::string_view kLumaAc =
    "\x00\x02\x01\x03\x03\x02\x04\x03\x05\x05\x04\x04\x00\x00\x01\x7d\x01\x02\x03\x00\x04\x11"
    "\x05\x12\x21\x31\x41\x06\x13\x51\x61\x07\x22\x71\x14\x32\x81\x91\xa1\x08\x23\x42\xb1\xc1"
    "\x15\x52\xd1\xf0\x24\x33\x62\x72\x82\x09\x0a\x16\x17\x18\x19\x1a\x25\x26\x27\x28\x29\x2a"
    "\x34\x35\x36\x37\x38\x39\x3a\x43\x44\x45\x46\x47\x48\x49\x4a\x53\x54\x55\x56\x57\x58\x59"
    "\x5a\x63\x64\x65\x66\x67\x68\x69\x6a\x73\x74\x75\x76\x77\x78\x79\x7a\x83\x84\x85\x86\x87"
    "\x88\x89\x8a\x92\x93\x94\x95\x96\x97\x98\x99\x9a\xa2\xa3\xa4\xa5\xa6\xa7\xa8\xa9\xaa\xb2"
    "\xb3\xb4\xb5\xb6\xb7\xb8\xb9\xba\xc2\xc3\xc4\xc5\xc6\xc7\xc8\xc9\xca\xd2\xd3\xd4\xd5\xd6"
    "\xd7\xd8\xd9\xda\xe1\xe2\xe3\xe4\xe5\xe6\xe7\xe8\xe9\xea\xf1\xf2\xf3\xf4\xf5\xf6\xf7\xf8"
    "\xf9\xfa"sv;
constexpr std::string_view kChromaAc =
    "\x00\x02\x01\x02\x04\x04\x03\x04\x07\x05\x04\x04\x00\x01\x02\x77\x00\x01\x02\x03\x11\x04"
    "\x05\x21\x31\x06\x12\x41\x51\x07\x61\x71\x13\x22\x32\x81\x08\x14\x42\x91\xa1\xb1\xc1\x09"
    "\x23\x33\x52\xf0\x15\x62\x72\xd1\x0a\x16\x24\x34\xe1\x25\xf1\x17\x18\x19\x1a\x26\x27\x28"
    "\x29\x2a\x35\x36\x37\x38\x39\x3a\x43\x44\x45\x46\x47\x48\x49\x4a\x53\x54\x55\x56\x57\x58"
    "\x59\x5a\x63\x64\x65\x66\x67\x68\x69\x6a\x73\x74\x75\x76\x77\x78\x79\x7a\x82\x83\x84\x85"
    "\x86\x87\x88\x89\x8a\x92\x93\x94\x95\x96\x97\x98\x99\x9a\xa2\xa3\xa4\xa5\xa6\xa7\xa8\xa9"
    "\xaa\xb2\xb3\xb4\xb5\xb6\xb7\xb8\xb9\xba\xc2\xc3\xc4\xc5\xc6\xc7\xc8\xc9\xca\xd2\xd3\xd4"
    "\xd5\xd6\xd7\xd8\xd9\xda\xe2\xe3\xe4\xe5\xe6\xe7\xe8\xe9\xea\xf2\xf3\xf4\xf5\xf6\xf7\xf8"
    "\xf9\xfa"sv;

constexpr int kCoefficients = 64;
constexpr int kSixteenZeros = 0xf0;
// A block has at most 64 codes of 31 bits, and each is read through a window of 8 bytes.
constexpr std::size_t kRoomBytes = kCoefficients * 4 + 8;

std::uint64_t window_at(const char* data, std::size_t bit) {
  std::uint64_t window = 0;
  std::memcpy(&window, data + bit / 8, sizeof window);
  return be64toh(window) << (bit % 8);
}

HuffmanTable::Code code_for(int length, char symbol) {
  const auto value = static_cast<std::uint8_t>(symbol);
  return {static_cast<std::uint8_t>(length + (value & 15)), value};
}

bool ends_block(HuffmanTable::Code code) {
  return (code.symbol & 15) == 0 && code.symbol != kSixteenZeros;
}

std::uint64_t mix(std::uint64_t digest, std::uint64_t value) {
  return (std::rotl(digest, 29) ^ value) * 0x9e3779b97f4a7c15;
}

}  // namespace

std::size_t HuffmanTable::size_of(std::string_view bytes) {
  std::size_t size = kLongestBits;
  for (const char count : bytes.substr(0, kLongestBits)) size += static_cast<std::uint8_t>(count);
  return size;
}

std::string_view HuffmanTable::standard(Coefficients kind, int id) {
  if (id > 1) return {};
  if (kind == Coefficients::kDc) return id == 0 ? kLumaDc : kChromaDc;
  return id == 0 ? kLumaAc : kChromaAc;
}

std::optional<HuffmanTable> HuffmanTable::read(Coefficients kind, std::string_view definition) {
  if (size_of(definition) != definition.size()) return std::nullopt;
  HuffmanTable table;
  table.definition_ = definition;
  std::size_t symbol = kLongestBits;
  std::size_t code = 0;
  for (int length = 1; length <= kLongestBits; ++length, code *= 2) {
    for (int count = static_cast<std::uint8_t>(definition[length - 1]); count > 0; --count) {
      if (code >> length != 0) return std::nullopt;
      if (const int spare = kShortBits - length; spare >= 0) {
        std::fill_n(&table.short_codes_[code << spare], 1 << spare,
                    code_for(length, definition[symbol]));
      }
      ++code;
      ++symbol;
    }
  }
  if (kind == Coefficients::kAc) table.find_strides();
  return table;
}

void HuffmanTable::find_strides() {
  for (std::size_t index = 0; index < strides_.size(); ++index) {
    Stride stride;
    while (stride.bits < kShortBits && !stride.ends_block) {
      const Code code = short_codes_[(index << stride.bits) % short_codes_.size()];
      if (code.bits == 0 || stride.bits + code.bits - (code.symbol & 15) > kShortBits) break;
      stride.bits += code.bits;
      stride.ends_block = ends_block(code);
      if (!stride.ends_block) stride.coefficients += 1 + (code.symbol >> 4);
    }
    if (stride.bits == 0) stride.coefficients = kCoefficients;
    strides_[index] = stride;
  }
}

HuffmanTable::Code HuffmanTable::long_code(std::uint64_t window) const {
  std::size_t symbol = kLongestBits;
  std::uint64_t first = 0;
  for (int length = 1; length <= kLongestBits; ++length) {
    const auto count = static_cast<std::uint8_t>(definition_[length - 1]);
    if (const std::uint64_t place = (window >> (64 - length)) - first; place < count) {
      return code_for(length, definition_[symbol + place]);
    }
    symbol += count;
    first = (first + count) * 2;
  }
  return {};
}

CodedData::CodedData(std::string_view stuffed) {
  padded_.reserve(stuffed.size() + kRoomBytes);
  while (!stuffed.empty()) {
    const std::size_t plain = std::min(stuffed.find('\xff'), stuffed.size() - 1) + 1;
    padded_.append(stuffed.substr(0, plain));
    stuffed.remove_prefix(std::min(stuffed.find('\0', plain), stuffed.size() - 1) + 1);
  }
  size_ = padded_.size();
  padded_.append(kRoomBytes, '\0');
}

template <typename ReadBlock>
CodedData::Step CodedData::walk(Unit unit, const ReadBlock& read_block) {
  std::size_t bit = bit_;
  for (const BlockTables& block : unit) {
    const bool valid = read_block(block, bit);
    // Fill bits are no code.
    if (bit + (valid ? 0 : 8) > size_ * 8) return Step::kEnded;
    if (!valid) return Step::kInvalid;
  }
  bit_ = bit;
  return Step::kRead;
}

CodedData::Step CodedData::skip(Unit unit) {
  return walk(unit, [data = padded_.data()](const BlockTables& tables, std::size_t& bit) {
    const auto load = [&] { return window_at(data, bit); };
    int bits = tables.dc->at(load()).bits;
    if (bits == 0) return false;
    for (int place = 1; place < kCoefficients;) {
      // The load does not wait for the last look-up: its 57 bits hold that step's and 16 more.
      const std::uint64_t window = load() << bits;
      bit += bits;
      const HuffmanTable::Stride stride = tables.ac->stride_at(window);
      if (place + stride.coefficients < kCoefficients) {
        bits = stride.bits;
        place += stride.coefficients;
        if (stride.ends_block) break;
        continue;
      }
      const HuffmanTable::Code code = tables.ac->at(window);
      bits = code.bits;
      if (bits == 0) return false;
      if (ends_block(code)) break;
      place += 1 + (code.symbol >> 4);
      if (place > kCoefficients && code.symbol != kSixteenZeros) return false;
    }
    bit += bits;
    return true;
  });
}

CodedData::Step CodedData::take(Unit unit, Contents& contents) {
  return walk(unit, [&, data = padded_.data()](const BlockTables& tables, std::size_t& bit) {
    std::uint64_t value = 0;
    const auto next = [&](const HuffmanTable& table) {
      const std::uint64_t window = window_at(data, bit);
      const HuffmanTable::Code code = table.at(window);
      bit += code.bits;
      value = (std::rotl(window, code.bits) & ((1U << (code.symbol & 15)) - 1)) << 8 | code.symbol;
      return code;
    };
    if (next(*tables.dc).bits == 0) return false;
    Content& content = contents[tables.component == 0 ? 0 : 1];
    // The first block's level is coded against that of a block elsewhere.
    if (std::exchange(content.has_component[tables.component], true)) {
      content.digest = mix(content.digest, value);
    }
    std::uint64_t block = 1;
    float detail = 0;
    for (int place = 1; place < kCoefficients;) {
      const HuffmanTable::Code code = next(*tables.ac);
      if (code.bits == 0) return false;
      if (ends_block(code)) break;
      block = mix(block, value);
      place += 1 + (code.symbol >> 4);
      if (code.symbol == kSixteenZeros) continue;
      if (place > kCoefficients) return false;
      detail += (*tables.fineness)[place - 1];
    }
    content.digest = mix(content.digest, block);
    // Blocks along a straight edge are alike, so noise may leave all of them as they were.
    if (std::exchange(content.last_block, block) != block) content.detail += detail;
    return true;
  });
}

bool CodedData::at_fill_bits() const {
  const unsigned mask = (1U << (-bit_ % 8)) - 1;
  const unsigned fill = static_cast<std::uint8_t>(padded_[bit_ / 8]) & mask;
  return fill == mask || fill == 0;
}

}  // namespace leash::jpeg
