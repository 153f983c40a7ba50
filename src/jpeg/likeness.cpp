#include "jpeg/likeness.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "jpeg/huffman.h"
#include "jpeg/markers.h"

namespace leash::jpeg {
namespace {

constexpr std::size_t kSamples = 32;
constexpr std::size_t kSoughtBytes = 64;
constexpr std::size_t kStrideBytes = 7;

// The bits of the first seven bytes at which 10110010 begins.
std::uint64_t starts_in(std::uint64_t word) {
  return word & ~word << 1 & word << 2 & word << 3 & ~word << 4 & ~word << 5 & word << 6 &
         ~word << 7 & ~std::uint64_t{0xff};
}

std::uint64_t long_word_at(std::string_view bytes, std::size_t at) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data() + at));
}

}  // namespace

bool has_detail(std::string_view data) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > data.size() / 2;
}

// Runs are chosen by their own first bits, as in MinHash, so two pictures choose the same ones.
Likeness::Likeness(std::string_view coded_data)
    : digest_(std::hash<std::string_view>()(coded_data)) {
  const CodedData unstuffed(coded_data);
  const std::string_view bytes = unstuffed.unread();
  std::map<std::uint64_t, std::size_t> lowest;
  std::string run(kSoughtBytes, '\0');
  for (std::size_t at = 0; at + kStrideBytes + kSoughtBytes < bytes.size(); at += kStrideBytes) {
    for (std::uint64_t starts = starts_in(long_word_at(bytes, at)); starts != 0;
         starts &= starts - 1) {
      const std::size_t bit = 8 * at + 63 - std::countr_zero(starts);
      const std::uint64_t rank =
          (long_word_at(bytes, bit / 8) << bit % 8 >> 8) * 0x9e3779b97f4a7c15;
      if (lowest.size() == kSamples && rank >= lowest.rbegin()->first) continue;
      for (std::size_t i = 0; i < kSoughtBytes; ++i) {
        run[i] = static_cast<char>(word_at(bytes, bit / 8 + i) >> (8 - bit % 8));
      }
      if (!has_detail(run)) continue;
      lowest.emplace(rank, std::hash<std::string>()(run));
      if (lowest.size() > kSamples) lowest.erase(std::prev(lowest.end()));
    }
  }
  for (const auto& [rank, digest] : lowest) samples_.push_back(digest);
  std::ranges::sort(samples_);
}

bool Likeness::resembles(const Likeness& other) const {
  if (digest_ == other.digest_) return true;
  std::vector<std::size_t> shared;
  std::ranges::set_intersection(samples_, other.samples_, std::back_inserter(shared));
  return !shared.empty() && 2 * shared.size() >= std::max(samples_.size(), other.samples_.size());
}

}  // namespace leash::jpeg
