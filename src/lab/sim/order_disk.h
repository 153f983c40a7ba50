// A simulated node's file of orders.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "units/units.h"
#include "wire/orders.pb.h"

namespace leash::sim {

class OrderDisk {
 public:
  static constexpr Duration kSync = 10ms;

  void write(Duration time, const wire::Kept& kept) {
    cut(time);
    writing_ = {time + kSync, kept};
  }
  // A write that has yet to be synced is lost.
  void cut(Duration time) {
    if (writing_ && writing_->first <= time) kept_ = std::move(writing_->second);
    writing_.reset();
  }
  [[nodiscard]] const wire::Kept& kept() const { return kept_; }

 private:
  wire::Kept kept_;
  std::optional<std::pair<Duration, wire::Kept>> writing_;
};

}  // namespace leash::sim
