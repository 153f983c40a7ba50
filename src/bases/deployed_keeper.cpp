#include "bases/deployed_keeper.h"

#include <cmath>
#include <numbers>
#include <stdexcept>

#include "base/time.h"
#include "bases/keeper_words.h"
#include "host/entropy.h"

namespace leash::bases {
namespace {

constexpr Duration kMeetWithin = 1s;
// Losses are gathered for a moment, since the keeper's count of them comes after the board's.
constexpr Duration kGatherLosses = 1s;
constexpr Duration kTellLossesEvery = 10s;

}  // namespace

// A keeper that is not heard has stopped, so a longer gap adds no way.
void Reckoning::add(const keeper::Odometry& odometry) {
  const double seconds =
      to_seconds(std::clamp<Duration>(odometry.measured - measured, 0ms, guard::kStopWithin));
  const double linear = odometry.velocity.linear_um_s / 1e6;
  const double angular = odometry.velocity.angular_urad_s / 1e6;
  const double way_m = (linear_m_s + linear) / 2 * seconds;
  const double turn_rad = (angular_rad_s + angular) / 2 * seconds;
  *this = {std::max(measured, odometry.measured),
           x_m + way_m * std::cos(yaw_rad + turn_rad / 2),
           y_m + way_m * std::sin(yaw_rad + turn_rad / 2),
           std::remainder(yaw_rad + turn_rad, 2 * std::numbers::pi),
           linear,
           angular};
}

DeployedKeeper::DeployedKeeper(io::Loop& loop, const KeeperSettings& settings,
                               const guard::Limits& limits, host::Voice voice,
                               std::function<void(const Reckoning&)> on_odometry)
    : clock_(loop.clock()),
      name_(describe(settings)),
      medium_(settings.medium),
      limits_(limits),
      voice_(std::move(voice)),
      on_odometry_(std::move(on_odometry)),
      line_(clock_, settings, or_throw(open_port(settings))),
      base_(clock_, line_,
            keeper::Link(limits, static_cast<std::uint32_t>(host::entropy()), settings.rest)),
      timer_(loop, [this] { look(); }) {
  meet();
  timer_.set(clock_.now());
}

// No tick thread runs yet, so this one may sense.
void DeployedKeeper::meet() {
  KeeperNews news{keeper::Trouble::kUnheard};
  for (Duration waited{}; news.trouble == keeper::Trouble::kUnheard && waited < kMeetWithin;
       waited += 5ms) {
    clock_.sleep_until(clock_.now() + 5ms);
    base_.sense();
    base_.take_news(news);
  }
  told_health_ = news.health;  // The port may have been opened in mid-frame.
  if (news.trouble == keeper::Trouble::kOtherLimits ||
      news.trouble == keeper::Trouble::kOtherVersion) {
    throw std::runtime_error(fmt::format("{} {}", name_, describe_trouble(news, limits_, medium_)));
  }
}

std::optional<Reckoning> DeployedKeeper::odometry() const {
  const std::lock_guard lock(mutex_);
  return reckoning_;
}

void DeployedKeeper::look() {
  for (KeeperNews news; base_.take_news(news);) take(news);
  timer_.set(clock_.now() + kTickPeriod);
}

void DeployedKeeper::take(const KeeperNews& news) {
  if (news.odometry) {
    Reckoning next = odometry().value_or(Reckoning{news.odometry->measured});
    next.add(*news.odometry);
    on_odometry_(next);
    const std::lock_guard lock(mutex_);
    reckoning_ = next;
  }
  if (std::exchange(told_trouble_, news.trouble) != news.trouble) {
    const auto& say = news.trouble == keeper::Trouble::kNone ? voice_.inform : voice_.warn;
    say(fmt::format("{} {}", name_, describe_trouble(news, limits_, medium_)));
  }
  if (std::exchange(told_slow_, news.health.slow) != news.health.slow) {
    const auto& say = told_slow_ ? voice_.warn : voice_.inform;
    say(fmt::format("{} {}", name_, describe_pace(news.health)));
  }
  const std::optional<std::string> losses = describe_losses(told_health_, news.health);
  const Instant now = clock_.now();
  if (losses && tell_losses_at_ == kNever) {
    tell_losses_at_ = std::max(now + kGatherLosses, told_losses_at_ + kTellLossesEvery);
  }
  if (now < tell_losses_at_) return;
  voice_.warn(fmt::format("{} {}", name_, *losses));
  told_health_ = news.health;
  told_losses_at_ = now;
  tell_losses_at_ = kNever;
}

}  // namespace leash::bases
