// The rows that wait in a pod, in order of due time.
#pragma once

#include <algorithm>
#include <list>
#include <ranges>
#include <utility>
#include <vector>

#include "server/pod/gpu.h"

namespace leash::server {

class Queue {
 public:
  const PodRow& add(PodRow row) {
    const auto due = [](const PodRow& one) { return one.seat.due; };
    const auto place = std::ranges::upper_bound(rows_, row.seat.due, {}, due);
    return *rows_.insert(place, std::move(row));
  }

  [[nodiscard]] int rows_due_by(Instant due) const {
    return static_cast<int>(
        std::ranges::count_if(rows_, [&](const PodRow& row) { return row.seat.due <= due; }));
  }

  std::list<PodRow> take_if(const auto& goes) {
    std::list<PodRow> taken;
    for (auto next = rows_.begin(); next != rows_.end();) {
      if (const auto row = next++; goes(*row)) taken.splice(taken.end(), rows_, row);
    }
    return taken;
  }

  // As next_batch() chooses. With no rows, it gives the time at which to ask again.
  std::pair<std::vector<PodRow>, Instant> take_batch(Instant now, const Gpu& gpu, CallTimes usual,
                                                     bool scarce) {
    const CallTimes own = gpu.model().call_times();
    places_.clear();
    seats_.clear();
    for (auto row = rows_.begin(); row != rows_.end() && seats_.size() < own.size(); ++row) {
      if (!row->version.empty() && row->version != gpu.version) continue;
      if ((row->seat.alone && !seats_.empty()) || !gpu.may_take(*row)) continue;
      places_.push_back(row);
      seats_.push_back(row->seat);
    }
    const Batch batch =
        seats_.empty() ? Batch{0, kNever} : next_batch(now, seats_, own, usual, scarce);
    std::vector<PodRow> taken;
    for (const auto row : places_ | std::views::take(now < batch.not_before ? 0 : batch.rows)) {
      taken.push_back(std::move(*row));
      rows_.erase(row);
    }
    return {std::move(taken), batch.not_before};
  }

  [[nodiscard]] const std::list<PodRow>& rows() const { return rows_; }

 private:
  std::list<PodRow> rows_;
  // Of the rows that one call could hold. They are members only so that their room is used again.
  std::vector<std::list<PodRow>::iterator> places_;
  std::vector<Seat> seats_;
};

}  // namespace leash::server
