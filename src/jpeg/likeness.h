// A few bytes that tell whether two pictures are mostly the same, wherever the rest has moved them.
// A clock that is drawn over a stuck picture changes some blocks, and moves all the bits after
// them.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace leash::jpeg {

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data);

class Likeness {
 public:
  explicit Likeness(std::string_view coded_data);

  // The data are the same, or about half of their detail is. A logo in a corner is too little.
  [[nodiscard]] bool resembles(const Likeness& other) const;

 private:
  std::size_t digest_;
  std::vector<std::size_t> samples_;  // Digests of runs of detail, sorted.
};

}  // namespace leash::jpeg
