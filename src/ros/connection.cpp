#include "ros/connection.h"

#include <algorithm>
#include <utility>

#include "ros/dispatch.h"

namespace leash::ros {
namespace {

constexpr Duration kWatchPeriod = 50ms;
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kLeastStepBack = 10ms;
constexpr Duration kTimeToBrake = 500ms;
constexpr std::uint32_t kInstances = 4;  // Two for each of two sessions.

}  // namespace

TopicWriter open_commands(Participant& dds, const Settings& settings) {
  return dds.open_writer(settings.command, settings.stamped ? kTwistStamped : kTwist,
                         {.lifespan = guard::kCommandLife});
}

Session::Session(const io::Clock& clock, const Settings& settings,
                 Participant::Options for_reliable, Participant::Options for_best_effort)
    : reliable(clock, settings.reach(), std::move(for_reliable)),
      best_effort(clock, settings.reach(), std::move(for_best_effort)),
      commands(open_commands(reliable, settings)),
      // All of a route may end at once.
      status(reliable.open_writer(
          settings.task_status, kString,
          {QosLevel::kLatched, host::Tasks::kEndsRemembered, Dispatch::kStatusesKept})),
      list(reliable.open_writer(settings.task_list, kString, {QosLevel::kLatched})),
      answers(reliable.open_writer(settings.answer, kString, {.depth = 16})),
      state(reliable.open_writer(settings.state, kString, {QosLevel::kLatched})) {}

Connection::Connection(io::Loop& loop, const Settings& settings, Orders& orders, host::Voice voice,
                       Hooks hooks)
    : loop_(loop),
      settings_(settings),
      orders_(orders),
      voice_(std::move(voice)),
      hooks_(std::move(hooks)) {}

void Connection::start() {
  while (settings_.discovery != Discovery::kSubnet && introducers_.size() < kInstances) {
    introducers_.emplace_back(loop_, settings_.reach());
  }
  open();
  watch();
  check();
}

Participant::Options Connection::options_for(bool best_effort) {
  const std::uint32_t instance = 2 * turn_ + (best_effort ? 1 : 0);
  const auto on_return = [this] {
    orders_.go_deaf();
    loop_.post([this] { start_again("a node is back after a long silence"); });
  };
  std::set<std::string> restraints{settings_.hold, settings_.speed_limit, settings_.instruction};
  restraints.insert(settings_.stops.begin(), settings_.stops.end());
  return {instance,
          introducers_.empty() ? std::nullopt : std::optional(introducers_[instance].port()),
          on_return,
          std::bind_front(&Orders::on_restraint, &orders_),
          std::bind_front(&Orders::on_known, &orders_),
          hooks_.on_node,
          std::move(restraints)};
}

void Connection::open() {
  addresses_ = network_addresses();
  told_state_.clear();
  drops_ = {};
  session_ =
      std::make_unique<Session>(loop_.clock(), settings_, options_for(false), options_for(true));
  hooks_.on_open(*session_);
  orders_.listen();
}

void Connection::watch() {
  const io::Clock& clock = loop_.clock();
  orders_.review();
  const Duration lead = clock.wall().time_since_epoch() - clock.now().time_since_epoch();
  wall_lead_ = std::max(wall_lead_, lead);
  if (session_ && lead < wall_lead_ - kLeastStepBack) {
    wall_lead_ = lead;
    session_->reliable.nudge();
    session_->best_effort.nudge();
  }
  if (session_) watch_session(*session_);
  watch_timer_.set(clock.now() + kWatchPeriod);
}

void Connection::watch_session(const Session& session) {
  for (const bool reliable : {false, true}) {
    const std::uint64_t drops = (reliable ? session.reliable : session.best_effort).drops();
    if (std::exchange(drops_.at(reliable ? 1 : 0), drops) < drops) orders_.on_drops(reliable);
  }
  if (std::string state = orders_.state(); state != told_state_) {
    session.state.say(told_state_ = std::move(state));
  }
}

void Connection::check() {
  const Instant now = loop_.clock().now();
  check_timer_.set(now + kCheckPeriod);
  if (settings_.discovery == Discovery::kLoopback) return;
  // It reads the addresses once. With one that has gone, or none, a node that starts later cannot
  // reach the bridge, and that node may bring a stop.
  const std::vector<in_addr_t> addresses = network_addresses();
  // Nodes on this computer reach it at any of its addresses, so one more changes nothing for them.
  const bool any_will_do = settings_.discovery == Discovery::kLocalhost && !addresses_.empty();
  if (any_will_do ? !std::ranges::includes(addresses, addresses_) : addresses != addresses_) {
    start_again("the network's addresses have changed");
  }
}

void Connection::start_again(const std::string& why) {
  if (std::exchange(restart_is_due_, true)) return;
  voice_.inform(why + ", so DDS starts again");
  orders_.go_deaf();
  restart_timer_.set(loop_.clock().now() + kTimeToBrake);
}

void Connection::restart() {
  if (session_) {
    hooks_.on_close();
    retiring_ = std::move(session_);
    turn_ ^= 1;
    for (Participant* old : {&retiring_->reliable, &retiring_->best_effort}) {
      old->only_read(
          {settings_.hold, settings_.speed_limit, settings_.instruction, settings_.model});
    }
  }
  retire_timer_.set(loop_.clock().now() + Attention::kCatchUp);
  orders_.forget_publishers();
  try {
    open();
    restart_is_due_ = false;
  } catch (const std::runtime_error& error) {
    warnings_.say(loop_.clock().now(), error.what());
    session_.reset();
    restart_timer_.set(loop_.clock().now() + kCheckPeriod);
  }
}

}  // namespace leash::ros
