// How much clips may still write. It is saved beside them, so a restart neither gains nor loses.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"
#include "io/disk/disk.h"

namespace leash::retention {

inline constexpr const char* kClipBudgetName = "clips.leashbudget";

enum class ClipCause : std::uint8_t { kHalt, kTakeover, kMark };

// One thread uses it. It reads no clock.
class ClipBudget {
 public:
  // With no sound file on `disk`, the savings are whole.
  ClipBudget(io::Disk& disk, double bytes_a_day, Instant now, WallTime wall);

  // Whether an incident gets a clip. Halts leave half of the savings, and only a mark may find
  // none.
  Result<> admit(Instant now, ClipCause cause);
  // What an order to record has taken, apart from the savings. The next spend() saves it.
  [[nodiscard]] std::uint64_t recorded(std::uint64_t order) const;
  void set_recorded(std::uint64_t order, std::uint64_t bytes);
  // A clip that has begun may overdraw the savings.
  void spend(Instant now, WallTime wall, std::uint64_t bytes);
  // Saves what has accrued, now and then or if `ending`. A board with no clock has no other credit.
  void tend(Instant now, WallTime wall, bool ending);
  // What was saved then outlasts a power cut too.
  void sync();

 private:
  [[nodiscard]] double accrued(Duration time) const;
  [[nodiscard]] double most() const;
  void credit(Duration time);
  void pass_to(Instant now);
  void save(WallTime wall);

  io::Disk& disk_;
  double bytes_a_day_;
  double bytes_;
  bool last_was_mark_ = false;  // Of the incidents that got a clip.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> recorded_;  // The latest to take is last.
  Instant now_;
  // Time until then has been credited. It never goes back, so no clock earns a span twice.
  WallTime credited_until_;
  double saved_bytes_;
  Instant saved_at_;
};

}  // namespace leash::retention
