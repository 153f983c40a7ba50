#include "host/robot/restraints.h"

#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <utility>
#include <vector>

namespace leash::host {
namespace {

constexpr Duration kRetry = 1s;

void wait_for(sem_t& semaphore, Duration span) {
  timespec until{};
  clock_gettime(CLOCK_MONOTONIC, &until);
  const std::chrono::nanoseconds sum = span + until.tv_nsec * 1ns;
  until = {until.tv_sec + sum / 1s, (sum % 1s).count()};
  sem_clockwait(&semaphore, CLOCK_MONOTONIC, &until);
  while (sem_trywait(&semaphore) == 0) {
  }
}

}  // namespace

Restraints::Flag::Flag(Restraints& owner, std::string file, std::string if_inherited, bool saved)
    : owner_(owner),
      file_(std::move(file)),
      if_inherited_(std::move(if_inherited)),
      on_(saved),
      inherited_(saved),
      saved_(saved) {}

void Restraints::Flag::set(bool on) {
  if (on_.exchange(on) == on) return;
  inherited_ = false;
  sem_post(&owner_.changed_);
}

Restraints::Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn,
                       const std::string& how_to_lift_limit)
    : clock_(clock), disk_(disk), warn_(std::move(warn)) {
  sem_init(&changed_, 0, 0);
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
  std::ignore = save_limit(clock.now());  // The thread tries again, and tells of a failure.
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Restraints::~Restraints() {
  thread_.request_stop();
  sem_post(&changed_);
  thread_.join();
  sem_destroy(&changed_);
}

Restraints::Flag& Restraints::add_flag(std::string file, std::string if_inherited) {
  // A disk that cannot tell may be hiding the file.
  const bool saved = disk_.size_of(file).value_or(0).has_value();
  if (saved) warn_(if_inherited);
  const std::lock_guard lock(flags_mutex_);
  return flags_.emplace_back(*this, std::move(file), std::move(if_inherited), saved);
}

void Restraints::set_speed_limit(double m_s) {
  const auto um_s = static_cast<std::int32_t>(
      m_s > 0 ? std::min<double>(std::round(m_s * 1e6), guard::kNoSpeedLimit) : 0);
  limit_inherited_ = false;
  if (limit_um_s_.exchange(um_s) != um_s) sem_post(&changed_);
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

void Restraints::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "leash-restraint");
  io::Warnings warnings(warn_);
  for (bool last_round = false; !last_round;) {
    last_round = stop.stop_requested();
    const Instant now = clock_.now();
    // In the last round the limit counts as steady, and so is saved exactly.
    const Result<> limit = save_limit(last_round ? now + 1h : now);
    const Result<> flags = save_flags();
    Instant wake_at = std::min(now + 1h, limit_file_.exact_due());
    if (!limit || !flags) {
      wake_at = now + kRetry;
      warnings.say(now,
                   "a restart now would forget the last speed limit, fault or stop, or its "
                   "lifting: " +
                       (limit ? flags : limit).error().message);
    }
    if (!stop.stop_requested()) wait_for(changed_, std::max(wake_at, now) - now);
  }
}

Result<> Restraints::save_flags() {
  Result<> all;
  std::unique_lock lock(flags_mutex_);
  // NOLINTNEXTLINE(modernize-loop-convert): one may be added while the lock is let go.
  for (std::size_t i = 0; i < flags_.size(); ++i) {
    Flag& flag = flags_[i];
    const bool on = flag.on_;
    if (on == flag.saved_) continue;
    lock.unlock();
    // A create() that failed may have left its file.
    Result<> saved = disk_.remove(flag.file_);
    if (saved && on) saved = disk_.create(flag.file_).map([](auto&&) {});
    if (saved) flag.saved_ = on;
    if (all) all = saved;
    lock.lock();
  }
  return all;
}

Result<> Restraints::save_limit(Instant now) {
  const std::int32_t um_s = limit_um_s_;
  return limit_file_.save(now, um_s == guard::kNoSpeedLimit ? HUGE_VAL : um_s / 1e6);
}

}  // namespace leash::host
