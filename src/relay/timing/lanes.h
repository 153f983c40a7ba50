// Four numbers that are worked on at once, as every processor that runs Leash can.
#pragma once

namespace leash::relay {

inline constexpr int kLanes = 4;
using Lanes = float __attribute__((vector_size(kLanes * sizeof(float))));
using WholeLanes = int __attribute__((vector_size(kLanes * sizeof(int))));

inline Lanes at_least(Lanes lanes, float least) { return lanes > least ? lanes : least; }
inline Lanes at_most(Lanes lanes, float most) { return lanes < most ? lanes : most; }

}  // namespace leash::relay
