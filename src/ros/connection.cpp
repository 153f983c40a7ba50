#include "ros/connection.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "ros/dispatch.h"

namespace leash::ros {
namespace {

constexpr Duration kWatchPeriod = 50ms;
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kLeastStepBack = 10ms;
constexpr Duration kTimeToBrake = 500ms;
constexpr std::uint32_t kInstances = 6;  // Three for each of two sessions.

std::set<std::string> order_topics(const Settings& settings) {
  return {settings.hold, settings.speed_limit, settings.instruction, settings.model};
}

}  // namespace

TopicWriter open_commands(Participant& dds, const Settings& settings) {
  return dds.open_writer(settings.command, settings.stamped ? kTwistStamped : kTwist,
                         {.lifespan = guard::kCommandLife});
}

Session::Session(const io::Clock& clock, const Settings& settings,
                 const std::function<Participant::Options(Instance)>& options_for)
    : reliable(clock, settings.reach(), options_for(Instance::kReliable)),
      best_effort(clock, settings.reach(), options_for(Instance::kBestEffort)),
      latched(clock, settings.reach(), options_for(Instance::kLatched)),
      commands(open_commands(reliable, settings)),
      // All of a route may end at once.
      status(reliable.open_writer(
          settings.task_status, kString,
          {QosLevel::kLatched, host::Tasks::kEndsRemembered, Dispatch::kStatusesKept})),
      list(reliable.open_writer(settings.task_list, kString, {QosLevel::kLatched})),
      answers(reliable.open_writer(settings.answer, kString, {.depth = 16})),
      state(reliable.open_writer(settings.state, kString, {QosLevel::kLatched})) {
  if (settings.stamp_timeout > 0ms) {
    cmd_vel_timeout.emplace(reliable.open_parameter(settings.controller(), "cmd_vel_timeout"));
  }
}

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

Participant::Options Connection::options_for(Session::Instance which) {
  const std::uint32_t instance = kInstances / 2 * turn_ + static_cast<std::uint32_t>(which);
  const auto on_return = [this] {
    orders_.go_deaf();
    loop_.post([this] { start_again("a node is back after a long silence"); });
  };
  std::set<std::string> restraints = order_topics(settings_);
  restraints.insert(settings_.stops.begin(), settings_.stops.end());
  return {instance,
          introducers_.empty() ? std::nullopt : std::optional(introducers_[instance].port()),
          on_return,
          std::bind_front(&Orders::on_restraint, &orders_),
          std::bind_front(&Orders::on_known, &orders_),
          hooks_.on_node,
          std::move(restraints),
          std::bind_front(&Orders::on_count, &orders_),
          which == Session::Instance::kBestEffort};
}

void Connection::open() {
  addresses_ = network_addresses();
  told_state_.clear();
  drops_ = {};
  looked_at_ = loop_.clock().now();
  session_ = std::make_unique<Session>(loop_.clock(), settings_,
                                       std::bind_front(&Connection::options_for, this));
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
    for (const Participant* each : session_->all()) each->nudge();
  }
  if (session_) {
    watch_session(*session_);
    ask_for_counts(*session_);
    if (session_->cmd_vel_timeout) watch_timeout(*session_->cmd_vel_timeout);
  }
  watch_timer_.set(clock.now() + kWatchPeriod);
}

void Connection::watch_session(const Session& session) {
  const Instant since = std::exchange(looked_at_, loop_.clock().now());
  for (const bool reliable : {false, true}) {
    const std::uint64_t drops =
        reliable ? session.reliable.drops() + session.latched.drops() : session.best_effort.drops();
    if (std::exchange(drops_.at(reliable ? 1 : 0), drops) < drops) {
      orders_.on_drops(since, reliable);
    }
  }
  if (std::string state = orders_.state(); state != told_state_) {
    session.state.say(told_state_ = std::move(state));
  }
}

// Among the reliable readers, a new one would make Cyclone skip what is yet to be sent again.
void Connection::ask_for_counts(Session& session) {
  const Instant now = loop_.clock().now();
  std::set<std::string> topics = orders_.topics_to_ask();
  if (topics == asked_ && now < ask_again_at_) return;
  asked_ = std::move(topics);
  ask_again_at_ = now + kCheckPeriod;
  session.best_effort.ask_for_counts(asked_);
}

void Connection::watch_timeout(RemoteParameter& timeout) {
  constexpr double kRoundingS = 0.0005;
  const std::optional<double> answer_s = timeout.poll(loop_.clock().now());
  if (!answer_s) return;
  const bool agrees = std::abs(*answer_s - to_seconds(settings_.stamp_timeout)) < kRoundingS;
  wrong_timeout_s_ = agrees ? std::nullopt : answer_s;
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
    for (Participant* old : retiring_->all()) old->only_read(order_topics(settings_));
  }
  retire_timer_.set(loop_.clock().now() + kLongestDiscovery);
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
