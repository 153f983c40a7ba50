// Reed-Solomon parity over a group of equal blocks: any `data.size()` of the data and parity
// blocks give back the data.
#pragma once

#include <cstddef>
#include <span>

namespace leash::wire {

inline constexpr std::size_t kMaxDataBlocks = 128;
inline constexpr std::size_t kMaxParityBlocks = 32;

struct Block {
  char* bytes = nullptr;
  bool present = false;
};

// The fewest parity blocks with which a group nearly always survives this share of random loss.
// Never much more than half the data, since parity only feeds loss that comes from congestion.
std::size_t parity_needed(std::size_t data_blocks, double loss);

void make_parity(std::span<const Block> data, std::span<const Block> parity,
                 std::size_t block_bytes);

// Fills in the absent data blocks. At least as many parity blocks must be present.
void repair(std::span<const Block> data, std::span<const Block> parity, std::size_t block_bytes);

}  // namespace leash::wire
