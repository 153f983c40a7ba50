// Seeded randomness for everything but keys.
#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

namespace leash {

// SplitMix64: eight bytes of state, so each of 15,000 simulated nodes can have several streams.
// It fits <random>'s distributions.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(std::uint64_t seed) : state_(seed) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }

  result_type operator()() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // In [0, 1).
  double uniform() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double uniform(double low, double high) { return low + (high - low) * uniform(); }
  bool chance(double probability) { return uniform() < probability; }

 private:
  std::uint64_t state_;
};

// A hash that is the same on every machine and in every release. Also derives named seeds.
inline std::uint64_t stable_hash(std::string_view text, std::uint64_t seed = 0) {
  std::uint64_t hash = Random(seed)();
  for (const char byte : text) hash = Random(hash ^ static_cast<unsigned char>(byte))();
  return hash;
}

}  // namespace leash
