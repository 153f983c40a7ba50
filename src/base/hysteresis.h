// A flag that a wavering value cannot make flicker.
#pragma once

namespace leash {

class Hysteresis {
 public:
  // It goes on when the value reaches `on_at`, and off only when that has fallen to `off_at`.
  constexpr Hysteresis(double on_at, double off_at) : on_at_(on_at), off_at_(off_at) {}

  constexpr bool update(double value) { return on_ = on_ ? value > off_at_ : value >= on_at_; }
  [[nodiscard]] constexpr bool on() const { return on_; }

 private:
  double on_at_;
  double off_at_;
  bool on_ = false;
};

}  // namespace leash
