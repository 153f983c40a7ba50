// In an estate, a robot merges the vendor's orders with its own site's. Half of all series of ids
// are the vendor's alone, so that no customer's lift can name an order of the vendor's.
#pragma once

#include <cstdint>

namespace leash::orders {

inline constexpr std::uint32_t kVendorsBit = 1U << 31;

inline bool is_vendors(std::uint32_t series) { return (series & kVendorsBit) != 0; }

}  // namespace leash::orders
