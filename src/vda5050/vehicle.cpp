#include "vda5050/vehicle.h"

#include <algorithm>
#include <utility>

#include "base/quotes.h"

namespace leash::vda5050 {
namespace {

constexpr std::size_t kIdsRemembered = 2 * kMaxActions;
constexpr std::size_t kMostRefusals = 32;  // For each topic.
constexpr Duration kRestShowsWithin = 2s;
// For messages that changed nothing. The log's syncs share the disk.
constexpr Duration kSaveReplaysEvery = 5s;
constexpr const char* kNoRest = "base_not_at_rest";  // Also the code of a halt.
constexpr const char* kRetained =
    "the broker retained it, so its age is unknown; send it again, with no retain flag";

template <typename T>
void keep_latest(std::deque<T>& list, T one, std::size_t most) {
  if (list.size() == most) list.pop_front();
  list.push_back(std::move(one));
}

}  // namespace

void Vehicle::on_message(const Facts& facts, std::string_view topic, std::string_view text,
                         Delivery delivery) {
  if (text.empty()) return;  // That is how a retained message is deleted.
  due_.state = true;
  if (topic == "order") return on_order(facts, text, delivery);
  const auto actions = read_instant_actions(text, settings_);
  if (!actions) return refuse(actions.error());
  // Requests for a report would soon crowd the other messages out.
  const bool only_asks = std::ranges::all_of(
      *actions, [](const Action& one) { return one.type.ends_with("Request"); });
  const char* old = only_asks
                        ? (delivery == Delivery::kStored ? kRetained : nullptr)
                        : why_old(facts.wall, topic, text, actions->front().timestamp, delivery);
  for (const Action& action : *actions) {
    const bool frees = action.type == "stopPause" && old == nullptr;
    on_instant_action(facts.now, action,
                      frees ? why_not_new(facts.wall, action.timestamp, delivery) : old);
  }
}

const char* Vehicle::why_old(WallTime now, std::string_view topic, std::string_view text,
                             const std::string& timestamp, Delivery delivery) {
  const bool is_replay = replays_.is_old(topic, text, timestamp, now);
  replays_changed_ = true;
  if (delivery == Delivery::kStored) return kRetained;
  if (delivery == Delivery::kFlagged && !is_within(kRecentS, timestamp, now)) return kRetained;
  return is_replay ? "it came before, or is older than those that did; send it with a new headerId "
                     "and timestamp, and check both clocks"
                   : nullptr;
}

// A bridge may hand over an old message with no flag, so only its date can show that it is new.
const char* Vehicle::why_not_new(WallTime now, const std::string& timestamp,
                                 Delivery delivery) const {
  if (delivery == Delivery::kQueued) return "it was sent while the robot was away; send it again";
  if (is_within(settings_.max_order_age_s, timestamp, now)) return nullptr;
  return "its timestamp is not within max_order_age_s of the robot's clock, so it may be old; "
         "send it again, and check both clocks";
}

void Vehicle::save_replays(bool awaited) {
  robot_.save_replays(replays_.save(), awaited);
  replays_changed_ = false;
}

void Vehicle::set_pause(bool paused) {
  save_replays();
  robot_.set_pause(paused_ = paused);
}

void Vehicle::on_order(const Facts& facts, std::string_view text, Delivery delivery) {
  auto order = read_order(text, settings_);
  if (!order) return refuse(order.error());
  const char* old = why_old(facts.wall, "order", text, order->timestamp, delivery);
  if (old == nullptr) old = why_not_new(facts.wall, order->timestamp, delivery);
  if (route_.holds(*order)) return;
  const auto refuse_for = [&](const char* why) { refuse(order->problem("orderError", why)); };
  if (old != nullptr) return refuse_for(old);
  const bool is_new = order->id != route_.order().id;
  if (is_new && std::ranges::count(past_orders_, order->id) > 0) {
    return refuse_for("an earlier order had that orderId; give it a new one");
  }
  if (auto problem = route_.check(*order, facts)) return refuse(*std::move(problem));
  if (is_new) {
    keep_latest(past_orders_, order->id, kIdsRemembered);
    std::erase_if(instant_, [](const auto& one) { return one.told; });
  }
  for (Refusal& one : refusals_) one.outdated = true;
  // Otherwise quick updates could keep an action or a pause waiting for a slow disk.
  save_replays(std::ranges::any_of(
      order->nodes, [](const Node& node) { return node.released && !node.actions.empty(); }));
  route_.take(*std::move(order), facts);
}

// A pause is obeyed however old it may be. Nothing else that may be old is. A fleet manager that
// has restarted may use its ids again, so for a cancellation only the same timestamp makes a
// repeat.
void Vehicle::on_instant_action(Instant now, const Action& action, const char* why_old) {
  const bool id_is_used = std::ranges::count(past_actions_, action.id, &Action::id) > 0;
  const bool is_repeat = std::ranges::count(past_actions_, action) > 0;
  const bool is_listed = std::ranges::any_of(instant_, [&](const ActionState& one) {
    return one.action.id == action.id && one.action.type == action.type;
  });
  const bool pauses = action.type == "startPause" && !(is_listed && paused_);
  const bool cancels =
      action.type == "cancelOrder" && route_.is_active() && !is_repeat && why_old == nullptr;
  if (!pauses && !cancels) {
    if (is_listed && !(action.type == "stopPause" && paused_)) return;
    if (id_is_used || why_old != nullptr) {
      return refuse(
          action, "instantActionError",
          id_is_used ? "an earlier action had that actionId; give it a new one" : why_old);
    }
  }
  if (!is_repeat) keep_latest(past_actions_, action, kIdsRemembered);
  std::erase_if(instant_, [&](const ActionState& one) { return one.action.id == action.id; });
  if (instant_.size() == kMaxActions) {
    const auto ended = std::ranges::find_if(
        instant_, [](const ActionState& one) { return one.progress != Progress::kRunning; });
    instant_.erase(ended == instant_.end() ? instant_.begin() : ended);
  }
  instant_.push_back({action, perform(now, action)});
}

Progress Vehicle::perform(Instant now, const Action& action) {
  if (action.type == "startPause") {
    set_pause(true);
  } else if (action.type == "cancelOrder" && route_.is_active()) {
    route_.cancel();
    save_replays();
  } else if (action.type == "cancelOrder") {
    refuse(action, "noOrderToCancel", "the robot has no order");
    return Progress::kFailed;
  } else if (action.type == "stopPause") {
    end_running("startPause", Progress::kFailed,
                "a stopPause came before the robot stood, or had saved the pause");
    set_pause(false);
    return Progress::kRunning;
  } else if (std::ranges::count(kInstantActions, action.type) > 0) {
    due_.factsheet |= action.type == "factsheetRequest";
    return Progress::kFinished;
  } else {
    refuse(action, "instantActionError", in_quotes(action.type) + " is not supported");
    return Progress::kFailed;
  }
  stops_from_ = now;
  return Progress::kRunning;
}

void Vehicle::end_running(std::string_view type, Progress progress, const std::string& result) {
  for (ActionState& one : instant_) {
    if (one.progress != Progress::kRunning || one.action.type != type) continue;
    one.progress = progress;
    one.result = result;
    due_.state = true;
  }
}

void Vehicle::refuse(const Action& action, std::string type, std::string why) {
  refuse({std::move(type), std::move(why), {{"topic", "instantActions"}, {"actionId", action.id}}});
}

void Vehicle::refuse(Problem problem) {
  const auto same = std::ranges::find(refusals_, problem, &Refusal::problem);
  if (same != refusals_.end()) {
    same->outdated = false;
    return;
  }
  robot_.warn("refused a message from the fleet manager: " + in_quotes(problem.description));
  const auto shares_topic = [&](const Refusal& one) {
    return one.problem.references.at("topic") == problem.references.at("topic");
  };
  if (std::ranges::count_if(refusals_, shares_topic) == kMostRefusals) {
    refusals_.erase(std::ranges::find_if(refusals_, shares_topic));
  }
  refusals_.push_back({std::move(problem)});
}

Vehicle::Due Vehicle::step(const Facts& facts) {
  if (route_.advance(facts, paused_)) {
    due_.state = true;
    if (const auto dead_end = route_.dead_end()) robot_.warn(dead_end->description);
  }
  if (replays_changed_ && facts.now >= saves_replays_at_) {
    save_replays();
    saves_replays_at_ = facts.now + kSaveReplaysEvery;
  }
  const bool saved = robot_.has_saved();
  if (saved) end_running("stopPause", Progress::kFinished);
  if (facts.rested_at > stops_from_) {
    if (saved) end_running("startPause", Progress::kFinished);
    route_.clear_if_cancelled();
    if (!route_.is_active()) end_running("cancelOrder", Progress::kFinished);
  }
  unrested_since_ = facts.rested_at ? kNever : std::min(unrested_since_, facts.now);
  std::erase_if(refusals_, [](const Refusal& one) { return one.outdated && one.told; });
  if (told_at_ && facts.now - *told_at_ < kLeastStateGap) return {};
  const std::tuple news(facts.rested_at.has_value(), is_manual(), problems(facts));
  due_.state |= std::exchange(told_, news) != news || !told_at_ ||
                facts.now - *told_at_ >= settings_.state_every;
  if (due_.state) {
    told_at_ = facts.now;
    for (Refusal& one : refusals_) one.told = true;
    for (ActionState& one : instant_) one.told = one.progress != Progress::kRunning;
  }
  return std::exchange(due_, {});
}

std::vector<Problem> Vehicle::problems(const Facts& facts) const {
  std::vector<Problem> all;
  std::ranges::transform(refusals_, std::back_inserter(all), &Refusal::problem);
  if (auto dead_end = route_.dead_end()) all.push_back(*std::move(dead_end));
  // Some fleet managers take an error that names no order for the refusal of their last.
  const auto add = [&](Problem problem) {
    problem.references["orderId"] = route_.order().id;
    all.push_back(std::move(problem));
  };
  std::ranges::for_each(facts.halts, add);
  if (std::max(unrested_since_, facts.driven_at) < facts.now - kRestShowsWithin &&
      std::ranges::count(all, kNoRest, &Problem::type) == 0) {
    add({kNoRest, "the robot is told to stand, but its base does not report that it is at rest"});
  }
  if (facts.pose() == nullptr) {
    add({"positionUnknown",
         "the last frame is old, or its state does not begin with x, y and yaw"});
  } else if (facts.unseen_m > kMostUnseenM && !route_.dead_end()) {
    add({"positionUnknown", "the position has not followed the robot's commands"});
  }
  return all;
}

}  // namespace leash::vda5050
