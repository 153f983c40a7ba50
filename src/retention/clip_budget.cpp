#include "retention/clip_budget.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "log/block.h"
#include "log/read/outline.h"
#include "retention/clip_budget.pb.h"

namespace leash::retention {
namespace {

// The budget of this long can be saved up: 100 MB by default, or eight clips of 24 kB frames.
constexpr Duration kAllowanceSpan = 6h;
constexpr Duration kBudgetSavePeriod = 10min;
constexpr double kMostDebt = 1e18;             // It can still be saved as an integer.
constexpr std::size_t kMostRecordings = 1000;  // More than a book of orders holds.

std::optional<SavedBudget> read_budget(io::Disk& disk) {
  log::BlockScanner scanner(disk, kClipBudgetName, 0);
  const std::optional<log::Block> block = scanner.next().value_or(std::nullopt);
  SavedBudget saved;
  if (!block || !block->payload || !saved.ParseFromString(std::string(*block->payload))) {
    return std::nullopt;
  }
  return saved;
}

}  // namespace

ClipBudget::ClipBudget(io::Disk& disk, double bytes_a_day, Instant now, WallTime wall)
    : disk_(disk),
      bytes_a_day_(bytes_a_day),
      bytes_(most()),
      now_(now),
      credited_until_(wall),
      saved_bytes_(bytes_),
      saved_at_(now) {
  const std::optional<SavedBudget> saved = read_budget(disk);
  if (!saved) return;
  bytes_ = saved_bytes_ = std::clamp(static_cast<double>(saved->bytes()), -kMostDebt, most());
  last_was_mark_ = saved->last_was_mark();
  for (const SavedBudget::Spent& one : saved->recordings()) set_recorded(one.order(), one.bytes());
  credited_until_ = WallTime(std::chrono::seconds(saved->credited_until_unix_s()));
  // The years since a clock that was never set did not pass.
  if (log::set_time(0, credited_until_)) credit(std::max<Duration>(wall - credited_until_, 0s));
}

Result<> ClipBudget::admit(Instant now, ClipCause cause) {
  pass_to(now);
  const bool is_halt = cause == ClipCause::kHalt;
  const bool is_mark = cause == ClipCause::kMark;
  // One halt's or takeover's clip may be larger than all the savings.
  if (bytes_ < (is_halt ? most() / 2 : 0) && (!is_mark || last_was_mark_)) {
    return fail("{}clips_gb_a_day is spent for now",
                is_halt ? "the half that halts may use of " : "");
  }
  last_was_mark_ = is_mark;
  return {};
}

std::uint64_t ClipBudget::recorded(std::uint64_t order) const {
  const auto own = std::ranges::find(recorded_, order, [](const auto& one) { return one.first; });
  return own == recorded_.end() ? 0 : own->second;
}

void ClipBudget::set_recorded(std::uint64_t order, std::uint64_t bytes) {
  std::erase_if(recorded_, [&](const auto& one) { return one.first == order; });
  if (recorded_.size() == kMostRecordings) recorded_.erase(recorded_.begin());
  recorded_.emplace_back(order, bytes);
}

void ClipBudget::spend(Instant now, WallTime wall, std::uint64_t bytes) {
  pass_to(now);
  bytes_ -= static_cast<double>(bytes);
  save(wall);
}

void ClipBudget::tend(Instant now, WallTime wall, bool ending) {
  pass_to(now);
  if (bytes_ != saved_bytes_ && (ending || now - saved_at_ >= kBudgetSavePeriod)) save(wall);
}

void ClipBudget::sync() { std::ignore = disk_.settle(kClipBudgetName); }

// No 24 hours get more than `bytes_a_day`, with what was saved up before them.
double ClipBudget::accrued(Duration time) const {
  return bytes_a_day_ * to_seconds(time) / to_seconds(24h + kAllowanceSpan);
}

double ClipBudget::most() const { return accrued(kAllowanceSpan); }

void ClipBudget::credit(Duration time) {
  bytes_ = std::min(most(), bytes_ + accrued(time));
  credited_until_ += time;
}

void ClipBudget::pass_to(Instant now) {
  if (now <= now_) return;
  credit(now - now_);
  now_ = now;
}

void ClipBudget::save(WallTime wall) {
  constexpr std::size_t kLeastBytes = 64;
  credited_until_ = std::max(credited_until_, wall);
  SavedBudget saved;
  saved.set_bytes(static_cast<std::int64_t>(bytes_));
  saved.set_last_was_mark(last_was_mark_);
  saved.set_credited_until_unix_s(credited_until_.time_since_epoch() / 1s);
  for (const auto& [order, bytes] : recorded_) {
    SavedBudget::Spent& spent = *saved.add_recordings();
    spent.set_order(order);
    spent.set_bytes(bytes);
  }
  std::string block = log::encode_block(saved.SerializeAsString());
  block.resize(std::max(block.size(), kLeastBytes));
  disk_.jot(kClipBudgetName, block);
  saved_bytes_ = bytes_;
  saved_at_ = now_;
}

}  // namespace leash::retention
