#include "keeper/link.h"

#include <algorithm>
#include <utility>

namespace leash::keeper {
namespace {

constexpr Duration kHelloEvery = 100ms;
// A report of rest is believed for this long.
constexpr Duration kRestLasts = 100ms;
// The error of the board's own crystal, with much to spare.
constexpr std::int64_t kBoardClockPpm = 1000;
// Over so many ticks, a rate that is a thousandth off would show.
constexpr int kAnswersToTrustClock = 10 * kTicksPerSecond;
// A link is poor after so many unconfirmed commands in a row, and until so many confirmed ones.
constexpr int kPoorAfter = 5;
constexpr int kSoundAfter = 25;
// A stall slows a few answers. A link is slow once that many more were slow than quick.
constexpr int kSlowAfter = kTicksPerSecond;

std::int32_t get_signed(const std::uint8_t*& at) {
  return static_cast<std::int32_t>(leash_get(&at, 4));
}

// Braces keep the order of evaluation.
leash_axis_limits get_axis(const std::uint8_t*& at) {
  return {get_signed(at), get_signed(at), get_signed(at)};
}

// The keeper makes the full brake's ramp itself, so that a stop needs no further frame.
Velocity target_of(const guard::Command& command) {
  return command.source == guard::Source::kPlan || command.eases ? command.velocity : Velocity{};
}

int kind_of(const guard::Command& command) {
  if (command.runs_out) return LEASH_RUN_OUT;
  return command.eases ? LEASH_EASE : LEASH_COMMAND;
}

bool agree(const leash_limits& keeper, const guard::Limits& config) {
  return leash_limits_are_sound(&keeper) &&
         std::ranges::all_of(pair_limits(keeper, config), &LimitPair::agrees);
}

}  // namespace

leash_limits limits_for(const guard::Limits& limits, std::int32_t clock_ppm) {
  const auto axis = [](const guard::AxisLimits& of) {
    return leash_axis_limits{of.max_per_s, of.accel_per_s2, of.brake_per_s2};
  };
  return {axis(limits.linear), axis(limits.angular), clock_ppm};
}

std::array<LimitPair, 6> pair_limits(const leash_limits& keeper, const guard::Limits& config) {
  const auto top = [](std::string_view key, std::int32_t theirs, std::int32_t ours) {
    return LimitPair{key, theirs, ours, theirs >= ours};
  };
  return {{top("max_speed", keeper.linear.max, config.linear.max_per_s),
           {"max_accel", keeper.linear.accel, config.linear.accel_per_s2},
           {"brake", keeper.linear.brake, config.linear.brake_per_s2},
           top("max_turn_rate", keeper.angular.max, config.angular.max_per_s),
           {"max_turn_accel", keeper.angular.accel, config.angular.accel_per_s2},
           {"turn_brake", keeper.angular.brake, config.angular.brake_per_s2}}};
}

void Link::receive(Instant now, std::span<const std::uint8_t> bytes) {
  for (const std::uint8_t byte : bytes) {
    const int size = leash_read(&reader_, byte);
    if (size < 0) ++health_.damaged;
    if (size > 0) on_frame(now, reader_.bytes + 1, size);
  }
}

void Link::note_slew(Duration by) {
  slewed_ += std::chrono::abs(by);
  if (boot_) boot_->clock.loosen(std::chrono::abs(by));
}

void Link::on_frame(Instant now, const std::uint8_t* at, int size) {
  const auto first = leash_get(&at, 1);
  if (first / 16 != LEASH_KEEPER_VERSION) {
    other_version_at_ = now;
    return;
  }
  const bool is_limits = first % 16 == LEASH_LIMITS && size == LEASH_LIMITS_BYTES;
  const bool is_report = first % 16 == LEASH_REPORT && size == LEASH_REPORT_BYTES;
  if (!is_limits && !is_report) return;
  const auto id = static_cast<std::uint32_t>(leash_get(&at, 4));
  // A frame from before a reset may come after one from since.
  if (boot_ && boot_->former == id && boot_->last_frame > now - kSilence) return;
  if (!boot_ || boot_->id != id) {
    health_.resets += boot_ ? 1 : 0;
    health_.limits.reset();
    boot_ = {.id = id, .former = boot_ ? std::optional(boot_->id) : std::nullopt};
    hello_at_ = Instant::min();
  }
  boot_->last_frame = now;
  if (is_limits) on_limits(at);
  // Nothing can be said of a clock until its worst error is known.
  if (is_report && health_.limits) on_report(now, at);
}

void Link::on_limits(const std::uint8_t* at) {
  if (health_.limits) return;
  health_.limits = {get_axis(at), get_axis(at), static_cast<std::int32_t>(leash_get(&at, 2))};
  boot_->clock = ClockBounds(health_.limits->clock_ppm + kBoardClockPpm);
}

void Link::on_report(Instant now, const std::uint8_t* at) {
  const KeeperTime stamp{Duration(leash_get(&at, 6))};
  if (stamp < boot_->reported) {
    // A report may be overtaken. If all are, the clock has begun again under the same boot id.
    boot_->behind_since = std::min(boot_->behind_since, now);
    if (now - boot_->behind_since > kSilence) boot_->doubts = kAnswersToTrustClock;
    return;
  }
  boot_->behind_since = kNever;
  const bool is_first = std::exchange(boot_->reported, stamp) == KeeperTime::min();
  boot_->arrived = now;
  const auto board = leash_get(&at, 4);
  const auto number = static_cast<std::uint32_t>(leash_get(&at, 4));
  const bool taken = leash_get(&at, 1) == LEASH_TAKEN;
  const Duration ago(leash_get(&at, 2));
  const std::chrono::milliseconds behind(leash_get(&at, 1));
  if (board == board_) on_answer(now, number, taken, stamp - ago, ago);
  if (board == board_ && taken && number == planned_) wheels_behind_ = behind;
  // After a quick restart, the last program's command may still hold, and ours would be turned
  // away. The first report may be an old one that waited in the line.
  if ((is_first || !caught_up_) && number != 0)
    boot_->may_move_until = stamp - ago + Duration(LEASH_KEEPER_LONGEST_US);
  if (!boot_->clock.stamped_before(stamp, now)) boot_->doubts = kAnswersToTrustClock;

  const bool drives = leash_get(&at, 1) != 0;
  const Velocity velocity{get_signed(at), get_signed(at)};
  boot_->measured = now - (boot_->clock.earliest(now) - stamp);
  boot_->still = !drives && magnitude(velocity.linear_um_s) <= rest_.linear_um_s &&
                 magnitude(velocity.angular_urad_s) <= rest_.angular_urad_s;
  odometry_ = {boot_->measured, velocity};
  const std::int64_t turned_away = health_.discarded[LEASH_OTHER_BOARD];
  count_discards(at);
  if (board != board_ && health_.discarded[LEASH_OTHER_BOARD] > turned_away) other_board_at_ = now;
}

void Link::on_answer(Instant now, std::uint32_t number, bool taken, KeeperTime heard,
                     Duration ago) {
  if (number_ - number >= std::min<std::size_t>(number_ - answered_, sent_.size())) return;
  answered_ = number;
  const auto [sent, slewed] = sent_[number % sent_.size()];
  health_.round_trip = std::max<Duration>(now - sent - ago, 0ms);
  const bool slow = health_.round_trip > kLongestRoundTrip;
  slowness_ = std::clamp(slowness_ + (slow ? 1 : -1), 0, kSlowAfter);
  health_.slow = slowness_ == kSlowAfter || (health_.slow && slowness_ > 0);
  const bool possible = boot_->clock.heard_after(heard + (slewed_ - slewed), sent);
  boot_->doubts = possible ? std::max(boot_->doubts - 1, 0) : kAnswersToTrustClock;
  if (taken && number == number_) taken_at_ = std::min(sent + health_.round_trip, accept_by_);
}

void Link::count_discards(const std::uint8_t* at) {
  std::array<std::uint8_t, LEASH_TAKEN> counts{};
  std::copy_n(at, counts.size(), counts.begin());
  const auto before = std::exchange(boot_->discards, counts).value_or(counts);
  for (std::size_t reason = 0; reason < counts.size(); ++reason) {
    health_.discarded[reason] += static_cast<std::uint8_t>(counts[reason] - before[reason]);
  }
}

std::optional<Frame> Link::hello(Instant now) {
  caught_up_ = true;
  const bool is_heard = health_.limits && boot_->arrived > now - kSilence;
  if (is_heard || hello_at_ > now - kHelloEvery) return std::nullopt;
  hello_at_ = now;
  Frame frame;
  frame.size = leash_seal(frame.bytes.data(), leash_open(frame.bytes.data(), LEASH_HELLO));
  return frame;
}

std::optional<Frame> Link::command(Instant now, const guard::Command& command) {
  ++health_.sent;
  sent_[++number_ % sent_.size()] = {now, slewed_};
  accept_by_ = command.accept_by;
  taken_at_.reset();
  counts_ = !command.between_ticks;
  if (counts_ && command.source == guard::Source::kPlan) planned_ = number_;
  if (!health_.limits || !agree(*health_.limits, limits_) || !boot_->clock.known()) {
    return std::nullopt;
  }
  const KeeperTime accept_by = boot_->clock.earliest(command.accept_by);
  const Duration then_valid = boot_->clock.earliest(command.valid_until) - accept_by;
  if (accept_by < KeeperTime{}) return std::nullopt;
  const Velocity target = target_of(command);
  if (target != Velocity{}) {
    if (boot_->doubts > 0) return std::nullopt;
    boot_->may_move_until = std::max(boot_->may_move_until, accept_by);
  }
  Frame frame;
  std::uint8_t* at = leash_open(frame.bytes.data(), kind_of(command));
  for (const std::uint32_t field : {boot_->id, board_, number_}) leash_put(&at, field, 4);
  leash_put(&at, static_cast<std::uint32_t>(target.linear_um_s), 4);
  leash_put(&at, static_cast<std::uint32_t>(target.angular_urad_s), 4);
  leash_put(&at, accept_by.time_since_epoch().count(), 6);
  leash_put(&at, std::clamp<Duration>(then_valid, 0ms, guard::kCommandLife).count(), 2);
  frame.size = leash_seal(frame.bytes.data(), at);
  return frame;
}

std::optional<Instant> Link::settle() {
  if (!std::exchange(counts_, false)) return taken_at_;
  health_.unconfirmed += taken_at_ ? 0 : 1;
  run_ = taken_at_ ? std::clamp(run_ + 1, 1, kSoundAfter) : std::clamp(run_ - 1, -kPoorAfter, -1);
  poor_ = run_ == -kPoorAfter || (poor_ && run_ < kSoundAfter);
  return taken_at_;
}

bool Link::at_rest(Instant now) const {
  return boot_ && boot_->still && boot_->reported > boot_->may_move_until &&
         boot_->measured > now - kRestLasts;
}

std::optional<Odometry> Link::take_odometry() { return std::exchange(odometry_, std::nullopt); }

Trouble Link::trouble(Instant now) const {
  if (other_version_at_ > now - kSilence) return Trouble::kOtherVersion;
  if (health_.limits && !agree(*health_.limits, limits_)) return Trouble::kOtherLimits;
  const bool is_behind = boot_ && boot_->doubts > 0 && boot_->behind_since != kNever;
  if (!is_behind && (!boot_ || boot_->arrived <= now - kSilence)) return Trouble::kUnheard;
  if (boot_->doubts > 0) return Trouble::kWrongClock;
  if (other_board_at_ > now - kSilence) return Trouble::kOtherBoard;
  return poor_ ? Trouble::kPoorLink : Trouble::kNone;
}

}  // namespace leash::keeper
