#include "host/robot/restraints.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/try.h"

namespace leash::host {
namespace {

// Only a kill this soon after its file was taken away can lose a restraint.
constexpr Duration kLookPeriod = 200ms;

}  // namespace

void Restraints::Flag::set(bool on) {
  if (on_.exchange(on) == on) return;
  inherited_ = false;
  unsaved_ = true;
  changed_->ring();
}

Restraints::Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn,
                       const std::string& how_to_lift_limit)
    : disk_(disk), warn_(std::move(warn)), loop_(clock) {
  const Result<double> m_s = limit_file_.load();
  set_speed_limit(m_s.value_or(0));
  if (limit_um_s_ != guard::kNoSpeedLimit) {
    limit_inherited_ = true;
    if_limit_inherited_ =
        (m_s ? fmt::format("a speed limit of {:g} m/s stands from before the restart", *m_s)
             : "the speed limit is zero, since " + m_s.error().message) +
        "; to lift it: " + how_to_lift_limit;
    warn_(if_limit_inherited_);
  }
  timer_.set(clock.now() + kLookPeriod);
  thread_ = std::jthread([this] { loop_.run(); });
  pthread_setname_np(thread_.native_handle(), "leash-restraint");
}

Restraints::~Restraints() {
  loop_.stop();
  thread_.join();
  save(loop_.clock().now() + 1h);  // By then the limit is steady, and so is saved exactly.
}

Restraints::Flag& Restraints::add_flag(std::string file, std::string if_inherited) {
  // A disk that cannot tell may be hiding the file.
  const bool saved = disk_.size_of(file).value_or(0).has_value();
  if (saved) warn_(if_inherited);
  const std::lock_guard lock(flags_mutex_);
  Flag& flag = flags_.emplace_back();
  flag.changed_ = &changed_;
  flag.file_ = std::move(file);
  flag.if_inherited_ = std::move(if_inherited);
  flag.on_ = flag.inherited_ = saved;
  return flag;
}

Result<std::string> Restraints::open_note(std::string file) {
  constexpr std::size_t kMaxBytes = 16 << 20;
  Result<std::string> text = disk_.size_of(file).and_then([&](std::optional<std::uint64_t> bytes) {
    return bytes ? disk_.read(file, 0, std::min<std::uint64_t>(*bytes, kMaxBytes)) : std::string();
  });
  const std::lock_guard lock(flags_mutex_);
  note_file_ = std::move(file);
  return text;
}

void Restraints::set_note(std::string text) {
  const std::lock_guard lock(flags_mutex_);
  note_ = std::move(text);
  changed_.ring();
}

std::int32_t Restraints::to_limit_um_s(double m_s) {
  return static_cast<std::int32_t>(
      m_s > 0 ? std::min<double>(std::round(m_s * 1e6), guard::kNoSpeedLimit) : 0);
}

void Restraints::set_speed_limit(double m_s) {
  const std::int32_t um_s = to_limit_um_s(m_s);
  limit_inherited_ = false;
  if (limit_um_s_.exchange(um_s) != um_s) changed_.ring();
}

std::string Restraints::inherited() const {
  std::vector<std::string_view> sentences;
  const std::lock_guard lock(flags_mutex_);
  for (const Flag& flag : flags_) {
    if (flag.inherited_) sentences.emplace_back(flag.if_inherited_);
  }
  if (limit_inherited_) sentences.emplace_back(if_limit_inherited_);
  return fmt::to_string(fmt::join(sentences, "; "));
}

void Restraints::save(Instant now) {
  constexpr Duration kRetry = 1s;
  const std::int32_t um_s = limit_um_s_;
  const Result<> limit =
      limit_file_.save(now, um_s == guard::kNoSpeedLimit ? HUGE_VAL : um_s / 1e6);
  const Result<> flags = save_flags().and_then([this] { return save_note(); });
  if (limit && flags) return timer_.set(std::min(limit_file_.next_due(), now + kLookPeriod));
  timer_.set(now + kRetry);
  warnings_.say(now,
                "a restart now would forget the last speed limit, fault or stop, or its lifting: " +
                    (limit ? flags : limit).error().message);
}

Result<> Restraints::save_flags() {
  Result<> all;
  std::unique_lock lock(flags_mutex_);
  // NOLINTNEXTLINE(modernize-loop-convert): one may be added while the lock is let go.
  for (std::size_t i = 0; i < flags_.size(); ++i) {
    Flag& flag = flags_[i];
    lock.unlock();
    const bool changed = flag.unsaved_.exchange(false);
    if (const Result<> saved = save_flag(flag, changed); !saved) {
      if (changed || flag.on_) flag.unsaved_ = true;
      all = saved;
    }
    lock.lock();
  }
  return all;
}

Result<> Restraints::save_flag(const Flag& flag, bool changed) {
  if (flag.on_) {
    if (!TRY(disk_.size_of(flag.file_))) return disk_.create(flag.file_).map([](auto&&) {});
  } else if (changed) {
    // Only an order lifts it, so a file that came with a restored folder stays.
    TRY(disk_.remove(flag.file_));
  }
  // A create() that failed may have left its file unsynced.
  return changed ? disk_.settle(flag.file_) : Result<>();
}

Result<> Restraints::save_note() {
  std::unique_lock lock(flags_mutex_);
  const std::string file = note_file_;
  std::string text = note_;
  lock.unlock();
  if (text.empty() || (text == written_note_ && TRY(disk_.size_of(file)) == text.size())) return {};
  written_note_.clear();
  const std::string draft = file + ".new";
  TRY(disk_.remove(draft));
  const std::unique_ptr<io::File> writer = TRY(disk_.create(draft));
  TRY(writer->append(text));
  TRY(writer->sync());
  TRY(disk_.rename(draft, file));
  written_note_ = std::move(text);
  return {};
}

}  // namespace leash::host
