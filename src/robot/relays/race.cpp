#include "robot/relays/race.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::robot {
namespace {

// By chance alone, one in 500,000 rounds that are not ties begins a run of the most. A good radio
// has so many ties that the fewest is as rare.
constexpr double kFewestLossesToLeave = 7;
constexpr double kMostLossesToLeave = 20;
constexpr double kLossesForRadioLoss = 150;
constexpr int kLossesUndoneByAWin = 4;
// With one more for each loss so far, this many ties in a row clear the primary.
constexpr int kTiesToClear = 6;
constexpr std::size_t kMaxOpenRounds = 16;

constexpr Duration kShortestAvoidance = 500ms;
constexpr Duration kStaleAfter = 3s;
constexpr int kDoublingsUndoneByAWin = 2;

}  // namespace

void Avoidance::on_lost(Instant now) {
  if (forgotten(now)) lasts_.clear();
  lasts_.lengthen();
  since_ = now;
}

void Avoidance::on_won() {
  for (int i = 0; i < kDoublingsUndoneByAWin; ++i) lasts_.shorten();
}

void Avoidance::on_flaky(Instant now) {
  on_lost(now);
  on_lost(now);
}

void Avoidance::set_longest(Instant now) {
  lasts_.set_longest();
  since_ = now;
}

Instant Avoidance::ends() const { return since_ + std::max(lasts_.wait(), kShortestAvoidance); }

bool Avoidance::forgotten(Instant now) const { return now >= since_ + kLongest; }

bool Avoidance::is_stale(Instant now) const { return now >= since_ + kStaleAfter; }

bool Avoidance::at_longest(Instant now) const { return lasts_.is_longest() && now < ends(); }

void Race::Round::note(Side side, Instant at) {
  Instant& echo = side == Side::kPrimary ? primary_echo : other_echo;
  echo = std::min(echo, at);
}

void Race::start_round(Instant now, bool suspected) {
  if (suspected) {
    in_doubt_ = true;
    ties_ = 0;
  }
  if (rounds_.size() == kMaxOpenRounds) {
    rounds_.erase(rounds_.begin());
    in_doubt_ = false;  // Neither relay answers.
  }
  rounds_.push_back({now});
}

void Race::on_echo(Instant now, Side side, Instant sent) {
  if (side == Side::kOther) other_heard_ = true;
  for (Round& round : rounds_) {
    if (round.sent <= sent) round.note(side, now);
  }
}

void Race::excuse_primary() {
  rounds_.clear();
  primary_losses_ = std::max(primary_losses_ - 1, 0);
  in_doubt_ = in_doubt_ && primary_losses_ > 0;
}

void Race::judge(Instant now, Duration margin, double radio_loss) {
  for (; !rounds_.empty(); rounds_.erase(rounds_.begin())) {
    const auto [sent, primary, other] = rounds_.front();
    const auto [first, second] = std::minmax(primary, other);
    if (second == kNever && first >= now - margin) return;
    if (first >= second - margin) {
      if (++ties_ < kTiesToClear + primary_losses_) continue;
      primary_losses_ = 0;
      in_doubt_ = primary_has_lost_ = false;
    } else if (other < primary) {
      const double enough =
          std::min(kFewestLossesToLeave + kLossesForRadioLoss * radio_loss, kMostLossesToLeave);
      primary_has_lost_ = primary_losses_ + 1 >= std::floor(enough);
      if (!primary_has_lost_) ++primary_losses_;
      in_doubt_ = !primary_has_lost_;
      avoidance.on_won();
    } else {
      primary_losses_ = std::max(primary_losses_ - kLossesUndoneByAWin, 0);
      in_doubt_ = primary_has_lost_ = false;
      if (std::exchange(other_heard_, false)) avoidance.on_lost(now);
    }
    ties_ = 0;
  }
}

}  // namespace leash::robot
