#include "bases/keeper_base.h"

#include <algorithm>

namespace leash::bases {
namespace {

log::Hindrance::Reason reason_for(keeper::Trouble trouble) {
  if (trouble == keeper::Trouble::kUnheard) return log::Hindrance::KEEPER_UNHEARD;
  if (trouble == keeper::Trouble::kPoorLink) return log::Hindrance::KEEPER_LINK_POOR;
  return log::Hindrance::KEEPER_REFUSED;
}

}  // namespace

guard::Senses KeeperBase::sense() {
  line_.deliver(link_);
  const Instant now = clock_.now();
  if (const auto hello = link_.hello(now)) line_.write(hello->view());
  const keeper::Trouble trouble = link_.trouble(now);
  const bool troubled = trouble != keeper::Trouble::kNone;
  present_reason_ = troubled ? reason_for(trouble) : log::Hindrance::NONE;
  if (troubled) stop_reason_ = present_reason_;
  news_.push({trouble, link_.health(), link_.take_odometry()});
  return {.base_at_rest = link_.at_rest(now),
          .local_stop = troubled,
          .takes_renewals = true,
          .wheels_behind = link_.wheels_behind()};
}

void KeeperBase::send(const guard::Command& command) {
  const Instant now = clock_.now();
  // A renewal's loss costs little. So it goes only once, and leaves the line free for the tick.
  const Instant next_tick = command.valid_until - kTickPeriod;
  if (command.between_ticks && now + link_.health().round_trip / 2 > next_tick) return;
  accept_by_ = command.accept_by;
  if (const auto frame = link_.command(now, command)) {
    command.between_ticks ? line_.write(frame->view()) : line_.write_surely(frame->view());
  }
  written_at_ = clock_.now();
}

// The keeper holds the envelope itself. So the link's jitter need not put off the next command,
// which would only leave that one less time.
std::optional<Instant> KeeperBase::left_at() {
  line_.deliver(link_);
  if (!link_.taken_at() && clock_.now() < accept_by_) return kNever;  // The answer may yet come.
  const std::optional<Instant> taken = link_.settle();
  return taken ? std::min(*taken, written_at_) : accept_by_ + 1us;
}

}  // namespace leash::bases
