#include "robot/relays/frame_race.h"

#include <algorithm>

namespace leash::robot {
namespace {

constexpr double kLossesToLeave = 10;
constexpr double kLossUndoneByATie = 0.5;
// A path that loses half of them passes so many in a row about once in four minutes.
constexpr int kPassesToReturn = 8;
// So that a full radio is hardly made fuller.
constexpr Duration kSuspectedPeriod = 1s;
constexpr Duration kBarredPeriod = 500ms;
// While a run is under way, and the other relay has answered its last round.
constexpr Duration kRunPeriod = 30ms;
constexpr Duration kFirstLossAfter = 100ms;
constexpr Duration kBothLostAfter = 600ms;

}  // namespace

Instant FrameRace::next_round(bool suspected) const {
  const bool mends = is_barred() && passes_owed_ < kPassesToReturn;
  const bool answered = rounds_.empty() || rounds_.back().other_echo != kNever;
  if (answered && (mends || (primary_losses_ > 0 && !primary_has_lost())))
    return last_round_ + kRunPeriod;
  // A round that the primary still has not answered by then is the first of a run.
  if (answered && !rounds_.empty() && !is_barred() && !primary_has_lost()) {
    return rounds_.back().other_echo + kFirstLossAfter;
  }
  if (is_barred() || primary_losses_ > 0) return last_round_ + kBarredPeriod;
  return suspected ? last_round_ + kSuspectedPeriod : kNever;
}

void FrameRace::start_round(Instant now) {
  rounds_.push_back({now});
  last_round_ = now;
}

void FrameRace::on_answer(Instant now, Race::Side side, Instant sent) {
  const auto round = std::ranges::find(rounds_, sent, &Race::Round::sent);
  if (round != rounds_.end()) round->note(side, now);
}

void FrameRace::judge(Instant now, Duration margin, Duration further) {
  std::erase_if(rounds_, [&](const Race::Round& round) {
    const auto [sent, primary, other] = round;
    if (other < std::min(primary, now) - margin) {
      primary_losses_ = std::min(primary_losses_ + 1, kLossesToLeave);
      lost_last_ = true;
    } else if (primary < std::min(other, now) - margin - further ||
               (std::min(primary, other) == kNever && now - sent > kBothLostAfter)) {
      primary_losses_ = 0;
      lost_last_ = false;
      if (is_barred()) bar();
      return true;
    } else if (std::max(primary, other) != kNever) {
      primary_losses_ = std::max(primary_losses_ - kLossUndoneByATie, 0.0);
      lost_last_ = false;
    } else {
      return false;
    }
    passes_owed_ = std::max(passes_owed_ - 1, 0);
    return true;
  });
}

void FrameRace::bar() { passes_owed_ = kPassesToReturn; }

void FrameRace::start_afresh() {
  rounds_.clear();
  primary_losses_ = 0;
  lost_last_ = false;
}

bool FrameRace::primary_has_lost() const { return primary_losses_ >= kLossesToLeave; }

}  // namespace leash::robot
