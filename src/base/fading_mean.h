// A mean in which older samples count for less and less.
#pragma once

namespace leash {

// `T` is a number or a duration. The mean starts at zero.
template <typename T = double>
class FadingMean {
 public:
  // The sample counts as one of so many. So one of 1 replaces the past.
  constexpr void add(T sample, int one_of) { mean_ += (sample - mean_) / one_of; }
  constexpr void set(T mean) { mean_ = mean; }
  [[nodiscard]] constexpr T get() const { return mean_; }

 private:
  T mean_{};
};

}  // namespace leash
