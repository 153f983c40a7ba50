#include "vda5050/vehicle.h"

#include <algorithm>
#include <utility>

#include "base/quotes.h"

namespace leash::vda5050 {
namespace {

constexpr std::size_t kIdsRemembered = 2 * kMaxActions;
constexpr std::size_t kMostRefusals = 32;

template <typename T>
void keep_latest(std::deque<T>& list, T one, std::size_t most) {
  if (list.size() == most) list.pop_front();
  list.push_back(std::move(one));
}

}  // namespace

void Vehicle::on_message(const Facts& facts, std::string_view topic, std::string_view text,
                         bool retained) {
  if (text.empty()) return;  // That is how a retained message is deleted.
  due_.state = true;
  if (topic == "order") return on_order(facts, text, retained);
  const auto actions = read_instant_actions(text, settings_);
  if (!actions) return refuse(actions.error());
  for (const Action& action : *actions) on_instant_action(facts.now, action, retained);
}

void Vehicle::on_order(const Facts& facts, std::string_view text, bool retained) {
  auto order = read_order(text, settings_);
  if (!order) return refuse(order.error());
  if (route_.holds(*order)) return;
  const auto refuse_for = [&](const char* why) { refuse(order->problem("orderError", why)); };
  if (retained) return refuse_for("the broker retained it, so its age is unknown; send it again");
  const bool is_new = order->id != route_.order().id;
  if (is_new && std::ranges::count(past_orders_, order->id) > 0) {
    return refuse_for("an earlier order had that orderId; give it a new one");
  }
  if (auto problem = route_.check(*order, facts)) return refuse(*std::move(problem));
  if (is_new) {
    keep_latest(past_orders_, order->id, kIdsRemembered);
    std::erase_if(instant_, [](const auto& one) { return one.progress != Progress::kRunning; });
  }
  refusals_.clear();
  route_.take(*std::move(order), facts);
}

// A pause is obeyed however old it may be. Nothing else that may be old is.
void Vehicle::on_instant_action(Instant now, const Action& action, bool retained) {
  const auto is_this = [&](const ActionState& one) { return one.action.id == action.id; };
  const bool is_repeat = std::ranges::count(past_actions_, action.id) > 0;
  if (action.type != "startPause" || (is_repeat && paused_)) {
    if (std::ranges::any_of(instant_, is_this)) return;
    if (is_repeat || retained) {
      return refuse(action, "instantActionError",
                    is_repeat ? "an earlier action had that actionId; give it a new one"
                              : "the broker retained it, so its age is unknown; send it again");
    }
  }
  if (!is_repeat) keep_latest(past_actions_, action.id, kIdsRemembered);
  std::erase_if(instant_, is_this);
  keep_latest(instant_, {action, perform(now, action)}, kMaxActions);
}

Progress Vehicle::perform(Instant now, const Action& action) {
  if (action.type == "startPause") {
    robot_.set_pause(paused_ = true);
  } else if (action.type == "cancelOrder" && route_.is_active()) {
    route_.cancel();
  } else if (action.type == "cancelOrder") {
    refuse(action, "noOrderToCancel", "the robot has no order");
    return Progress::kFailed;
  } else if (action.type == "stopPause") {
    end_running("startPause", Progress::kFailed, "a stopPause came before the robot stood");
    robot_.set_pause(paused_ = false);
    return Progress::kFinished;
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
  if (std::ranges::count(refusals_, problem) > 0) return;
  robot_.warn("refused a message from the fleet manager: " + in_quotes(problem.description));
  keep_latest(refusals_, std::move(problem), kMostRefusals);
}

Vehicle::Due Vehicle::step(const Facts& facts) {
  if (route_.advance(facts)) {
    due_.state = true;
    if (const auto dead_end = route_.dead_end()) robot_.warn(dead_end->description);
  }
  if (facts.rested_at > stops_from_) {
    end_running("startPause", Progress::kFinished);
    end_running("cancelOrder", Progress::kFinished);
    route_.clear_if_cancelled();
  }
  if (told_at_ && facts.now - *told_at_ < kLeastStateGap) return {};
  const std::tuple news(facts.rested_at.has_value(), is_manual(), problems(facts));
  due_.state |= std::exchange(told_, news) != news || !told_at_ ||
                facts.now - *told_at_ >= settings_.state_every;
  if (due_.state) told_at_ = facts.now;
  return std::exchange(due_, {});
}

std::vector<Problem> Vehicle::problems(const Facts& facts) const {
  std::vector<Problem> all(refusals_.begin(), refusals_.end());
  if (auto dead_end = route_.dead_end()) all.push_back(*std::move(dead_end));
  // Some fleet managers take an error that names no order for the refusal of their last.
  const auto add = [&](Problem problem) {
    problem.references["orderId"] = route_.order().id;
    all.push_back(std::move(problem));
  };
  if (facts.halt) add(*facts.halt);
  if (facts.pose() == nullptr) {
    add({"positionUnknown",
         "the last frame is old, or its state does not begin with x, y and yaw"});
  }
  return all;
}

}  // namespace leash::vda5050
