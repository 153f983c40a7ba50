#include "vda5050/route.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>
#include <set>
#include <utility>

#include "base/quotes.h"
#include "base/random.h"
#include "base/time.h"
#include "wire/network.h"

namespace leash::vda5050 {
namespace {

// The next frame's wait, and then the longest brake.
constexpr Duration kReaction = 500ms;
// A model's `done` may come a braking distance short of the node.
constexpr Duration kRollOut = 1s;

double distance(const auto& a, const auto& b) { return std::hypot(a.x - b.x, a.y - b.y); }

// The point of the line between `from` and `to` that is nearest to `place`. It faces as `from`.
Pose nearest(Pose from, const auto& to, const auto& place) {
  const double dx = to.x - from.x, dy = to.y - from.y;
  const double along = (place.x - from.x) * dx + (place.y - from.y) * dy;
  const double part = along > 0 ? std::min(1.0, along / (dx * dx + dy * dy)) : 0;
  from.x += part * dx;
  from.y += part * dy;
  return from;
}

double distance_to_line(const Pose& pose, const auto& from, const auto& to) {
  return distance(pose, nearest({.x = from.x, .y = from.y}, to, pose));
}

bool has_id(const std::vector<Action>& actions, const std::string& id) {
  return std::ranges::find(actions, id, &Action::id) != actions.end();
}

bool is_at(const Pose& pose, const Node& node) {
  if (distance(pose, node) > node.within_m) return false;
  return !node.theta || std::abs(std::remainder(pose.theta - *node.theta, 2 * std::numbers::pi)) <=
                            node.within_rad;
}

std::string task_name(const std::string& order, const std::string& step) {
  std::string whole = order + "/" + step;
  if (whole.size() <= wire::kMaxNameBytes) return whole;
  const std::string mark = fmt::format("~{:016x}", stable_hash(whole));
  return shorten(whole, wire::kMaxNameBytes - mark.size()) + mark;
}

}  // namespace

std::size_t Route::released() const { return std::ranges::count_if(ahead_, &Node::released); }

std::optional<Problem> Route::check(const Order& order, const Facts& facts) const {
  if (order.id != order_.id) {
    if (!is_active()) return check_start(order, facts);
    return order.problem("orderError", fmt::format("order {} is not finished; update or cancel it",
                                                   in_quotes(order_.id)));
  }
  const auto refuse = [&](std::string why) {
    return order.problem("orderUpdateError", std::move(why));
  };
  if (order.update < order_.update) return refuse(fmt::format("it has update {}", order_.update));
  // The update may have been on its way when the order was cancelled.
  if (cancelled_) return refuse("the order was cancelled; send one with a new orderId");
  if (!dead_end_.empty()) return refuse("the order can go no further; cancel it");
  const std::size_t base = released();
  const Node& end = base == 0 ? last_ : ahead_[base - 1];
  if (order.nodes[0].id != end.id || order.nodes[0].sequence != end.sequence) {
    return refuse(fmt::format("it must begin at the end of the base: {}, with sequenceId {}",
                              in_quotes(end.id), end.sequence));
  }
  std::size_t actions = last_.actions.size();
  for (std::size_t i = 0; i < base; ++i) actions += ahead_[i].actions.size();
  for (const Node& node : order.nodes) actions += node.actions.size();
  if (base + order.nodes.size() > kMaxNodes || actions > kMaxActions) {
    return refuse(fmt::format("at most {} nodes and {} actions can wait", kMaxNodes, kMaxActions));
  }
  if (auto problem = check_actions(order)) return problem;
  return step_ == Step::kNone && base == 0 ? check_start(order, facts) : std::nullopt;
}

// Some fleet managers add actions to the joining node, and others give its old ones new ids.
std::optional<Problem> Route::check_actions(const Order& update) const {
  std::set<std::string> used;
  for (const ActionState& state : ended_) used.insert(state.action.id);
  for (const Action& action : last_.actions) used.insert(action.id);
  for (const Node& node : ahead_ | std::views::take(released())) {
    for (const Action& action : node.actions) used.insert(action.id);
  }
  for (const Node& node : update.nodes) {
    const bool joins = &node == &update.nodes.front();
    for (const Action& action : node.actions) {
      const auto refuse = [&](std::string_view why) {
        return update.problem("orderUpdateError",
                              fmt::format("action {} {}", in_quotes(action.id), why));
      };
      if (joins && has_id(joining_, action.id)) continue;
      if (used.contains(action.id)) return refuse("has an id that is taken; give it a new one");
      if (joins && std::ranges::count(joining_, action.instruction, &Action::instruction) > 0) {
        return refuse(
            "repeats one that its node has; keep that one's actionId, or put it on a new node");
      }
    }
  }
  return std::nullopt;
}

double Route::braking_m() const { return settings_.top_m_s() * to_seconds(kReaction); }

double Route::starts_within_m(const Node& node) const {
  return std::max(node.within_m, settings_.node_tolerance_m) +
         (node.id == last_.id ? braking_m() : 0);
}

double Route::roams_within_m(const Node& node) const {
  return std::max(starts_within_m(node), settings_.max_detour_m + node.within_m);
}

bool Route::is_frozen(const Facts& facts, const Node& goal) const {
  return facts.unseen_m > std::min(kMostUnseenM, roams_within_m(goal));
}

// A robot that has braked past its last node goes back only if it has something to do there.
bool Route::has_reached(const Node& first, const Pose& pose) const {
  const bool is_passed = first.id == last_.id && first.actions.empty();
  return is_at(is_passed ? Pose{.x = first.x, .y = first.y, .theta = pose.theta} : pose, first);
}

// From anywhere else, the robot would drive where nothing is released.
std::optional<Problem> Route::check_start(const Order& order, const Facts& facts) const {
  if (robot_.has_tasks()) {
    return order.problem("orderError", "the robot is on a task from its own software");
  }
  const Pose* pose = facts.pose();
  if (pose == nullptr) return order.problem("noRouteError", "the robot's position is not known");
  const Node& first = order.nodes[0];
  if (is_frozen(facts, first)) {
    return order.problem("noRouteError",
                         "the robot's position is frozen; mend its localiser, or if it was only "
                         "blocked, move it by half a metre");
  }
  const bool is_update = order.id == order_.id;
  const double allowed = is_update ? roams_within_m(last_) : starts_within_m(first);
  const double away_m = distance(*pose, is_update ? last_ : first);
  if (away_m <= allowed && (is_update || !first.instruction.empty() || has_reached(first, *pose))) {
    return std::nullopt;
  }
  Problem problem = order.problem(
      "noRouteError",
      away_m > allowed
          ? fmt::format("the first node is {:.2f} m from the robot, and may be {:.2f}", away_m,
                        allowed)
          : "the robot must first drive or turn to the first node, and has no instruction for "
            "that; set instruction_with_theta, or give the node what the template needs");
  problem.references["nodeId"] = first.id;
  return problem;
}

void Route::take(Order order, const Facts& facts) {
  std::vector<Node> nodes = std::exchange(order.nodes, {});
  const bool was_active = is_active();
  const bool is_new = order.id != order_.id;
  if (is_new) {
    robot_.begin_order();
    joining_ = nodes[0].actions;
    if (has_reached(nodes[0], *facts.pose())) {
      last_ = std::move(nodes[0]);
    } else {
      ahead_.push_back(std::move(nodes[0]));
    }
    ended_.clear();
    cancelled_ = false;
  } else {
    ahead_.resize(released());
    Node& end = ahead_.empty() ? last_ : ahead_.back();
    for (const Action& action : nodes[0].actions) {
      if (!has_id(joining_, action.id)) end.actions.push_back(joining_.emplace_back(action));
    }
  }
  for (const Node& node : nodes | std::views::drop(1)) {
    if (node.released) joining_ = node.actions;
  }
  std::move(nodes.begin() + 1, nodes.end(), std::back_inserter(ahead_));
  order_ = std::move(order);
  if (!is_new && !was_active && is_active()) robot_.reopen_order();
}

void Route::cancel() {
  robot_.end_order("the fleet manager cancelled its order");
  cancelled_ = true;
}

void Route::clear_if_cancelled() {
  if (!cancelled_ || (step_ == Step::kActing && robot_.awaits_log(task_))) return;
  if (step_ == Step::kActing) {
    const TaskStatus task = robot_.status(task_);
    if (task.state == TaskState::kDone) end_action(Progress::kFinished, task.reason);
  }
  const std::string why = "the order was cancelled";
  while (!last_.actions.empty()) end_action(Progress::kFailed, why);
  for (Node& node : std::exchange(ahead_, {})) {
    for (Action& action : node.actions) note_end(std::move(action), Progress::kFailed, why);
  }
  step_ = Step::kNone;
  dead_end_.clear();
  robot_.set_limit({});
}

bool Route::advance(const Facts& facts, bool paused) {
  rested_at_ = facts.rested_at.value_or(rested_at_);
  if (const Pose* pose = facts.pose()) {
    gave_way_ |= step_ == Step::kActing && held_at_ && distance(*held_at_, *pose) > braking_m();
    held_at_ = paused || !facts.halts.empty() ? held_at_.value_or(*pose) : std::optional<Pose>();
  }
  if (cancelled_) {
    if (robot_.has_tasks()) robot_.set_limit({});
    before_ = facts.last_pose.value_or(Pose{});
    return false;
  }
  const bool was_idle = step_ == Step::kNone;
  bool changed = !was_idle && end_step(facts);
  if (changed) step_ = Step::kNone;
  if (step_ == Step::kNone && dead_end_.empty()) changed |= begin_step(facts, was_idle);
  before_ = facts.last_pose.value_or(Pose{});
  std::erase_if(behind_, [&](const Traversed& edge) {
    return distance(before_, edge.to) > settings_.max_detour_m + edge.within_m;
  });
  if (step_ != Step::kNone) {
    robot_.set_limit(slowest_edge(facts));
  } else if (facts.rested_at || robot_.has_tasks()) {
    robot_.set_limit({});
  }
  return changed;
}

// Only the robot's position shows that a node is reached. A model's word does not.
bool Route::end_step(const Facts& facts) {
  const TaskStatus task = robot_.status(task_);
  gave_way_ |= task.state == TaskState::kQueued;
  if (task.state == TaskState::kQueued) return false;
  const bool done = task.state == TaskState::kDone;
  if (!done && task.state != TaskState::kCurrent) return give_up(task.reason);
  const bool acts = step_ == Step::kActing;
  if (acts && done && !gave_way_) {
    if (robot_.awaits_log(task_)) return false;
    end_action(Progress::kFinished, task.reason);
    return true;
  }
  if (facts.pose() == nullptr) return false;
  const Pose& pose = *facts.pose();
  const double away_m = distance(pose, goal());
  if (std::exchange(gave_way_, false) && acts && away_m > last_.within_m + braking_m()) {
    return give_up(
        fmt::format("another task, or a push, left the robot {:.2f} m from the node", away_m));
  }
  if (!acts && traverse(pose)) return true;
  if (const std::optional<double> off_m = strays_m(pose)) {
    return give_up(fmt::format(
        "the robot is {:.2f} m off the way to {}, which is more than max_detour_m allows", *off_m,
        in_quotes(goal().id)));
  }
  if (is_frozen(facts, goal())) {
    return give_up(
        fmt::format("the robot was driven {:.1f} m, but its position has hardly changed; check its "
                    "localiser and its wheels",
                    facts.unseen_m));
  }
  if (done) give_up_at_ = std::min(give_up_at_, facts.now + kRollOut);
  if (pose.seen < give_up_at_) return false;
  return give_up(
      fmt::format("{}, but the robot is {:.2f} m from the node, or not turned as it asks",
                  task.reason, away_m));
}

// How far the robot is from its edge, or from its node if it has none, if that is too far.
std::optional<double> Route::strays_m(const Pose& pose) const {
  const Node& to = goal();
  const Node& from = step_ == Step::kDriving && to.has_edge() ? last_ : to;
  const Pose on_way = nearest({.x = from.x, .y = from.y}, to, pose);
  const double part = distance(from, to) > 0 ? distance(from, on_way) / distance(from, to) : 0;
  const double allowed =
      std::lerp(roams_within_m(from), settings_.max_detour_m + to.within_m, part);
  const double off_m = distance(pose, on_way);
  return off_m > allowed ? std::optional(off_m) : std::nullopt;
}

// Between two poses the robot drove a line, which may cross several nodes. A pose that is much
// further than it could have driven since it last stood is a correction, and crosses none.
bool Route::traverse(const Pose& pose) {
  const Duration driven =
      std::clamp<Duration>(pose.seen - std::max(before_.seen, rested_at_), 0s, kPoseLasts);
  const double reach = settings_.top_m_s() * to_seconds(driven + kReaction);
  Pose from = distance(before_, pose) <= reach ? before_ : pose;
  const std::size_t left = ahead_.size();
  while (last_.actions.empty() && !ahead_.empty() && ahead_.front().released) {
    Node& node = ahead_.front();
    from = nearest(pose, from, node);
    if (!is_at(from, node)) break;
    const double overshoot_m = driven > 0s ? braking_m() : 0;
    if (!node.actions.empty() && distance(pose, node) > node.within_m + overshoot_m) break;
    if (node.edge.max_m_s) {
      if (behind_.size() == kMaxNodes) behind_.pop_front();
      behind_.push_back({{last_.x, last_.y}, {node.x, node.y}, node.within_m, node.edge});
    }
    last_ = std::move(node);
    ahead_.pop_front();
  }
  return ahead_.size() < left;
}

bool Route::begin_step(const Facts& facts, bool was_idle) {
  bool acts = !last_.actions.empty();
  const bool drives = !acts && !ahead_.empty() && ahead_.front().released;
  // So that the plan which is driving ends.
  if (!drives) robot_.finish_step("the robot reached the node");
  if (!is_active()) {
    robot_.end_order("the order is finished");
    return false;
  }
  if (const auto why = robot_.why_order_is_over()) return give_up(*why);
  // An action must not be done twice, so a restart must know that its order has come before.
  if (acts ? !robot_.has_saved() : !drives) return false;
  // Anything may have moved a robot that had no step.
  if (acts && was_idle) {
    if (facts.pose() == nullptr) return false;
    acts = is_at(*facts.pose(), last_);
    if (!acts && last_.instruction.empty()) {
      return give_up("the robot has left the node, and has no instruction that leads back");
    }
    if (!acts) go_back();
  }
  step_ = acts ? Step::kActing : Step::kDriving;
  give_up_at_ = kNever;
  if (held_at_) held_at_ = facts.last_pose;
  robot_.set_limit(slowest_edge(facts));
  const std::string& id = acts ? last_.actions.front().id : ahead_.front().id;
  task_ = robot_.follow(task_name(order_.id, id),
                        acts ? last_.actions.front().instruction : ahead_.front().instruction);
  return true;
}

// The last node is to be reached again, by no edge.
void Route::go_back() {
  ahead_.push_front(last_);
  ahead_.front().edge = {};
  last_.actions.clear();
}

void Route::end_action(Progress progress, const std::string& result) {
  note_end(std::move(last_.actions.front()), progress, result);
  last_.actions.erase(last_.actions.begin());
}

void Route::note_end(Action action, Progress progress, const std::string& result) {
  if (ended_.size() == kMaxActions) ended_.pop_front();
  ended_.push_back({std::move(action), progress, result});
}

bool Route::give_up(const std::string& why) {
  robot_.end_order("the fleet manager's order can go no further: " + why);
  dead_end_ = why;
  if (step_ == Step::kActing) end_action(Progress::kFailed, why);
  return true;
}

// An edge's limit holds from where the robot must brake for the edge, until the robot has left the
// range of its last node. It also holds wherever a detour is nearer to it than to the robot's own
// edge. With no position, the robot would not know when its base had ended.
Edge Route::slowest_edge(const Facts& facts) const {
  if (facts.pose() == nullptr) return {goal().edge.id, 0};
  const Pose& pose = *facts.pose();
  const bool is_on_edge = step_ == Step::kDriving && goal().has_edge();
  const double own_m = is_on_edge ? distance_to_line(pose, last_, goal()) : HUGE_VAL;
  const Edge* slowest = nullptr;
  const auto heed = [&](const Edge& edge, const auto& from, const auto& to, double within_m) {
    if (!edge.max_m_s || distance_to_line(pose, from, to) > within_m) return;
    if (slowest == nullptr || edge.max_m_s < slowest->max_m_s) slowest = &edge;
  };
  for (const Traversed& one : behind_) {
    heed(one.edge, one.from, one.to, std::max(own_m, one.within_m));
  }
  if (is_on_edge) heed(goal().edge, last_, goal(), HUGE_VAL);
  const double reach = settings_.top_m_s() * to_seconds(facts.now - pose.seen + kReaction);
  const double way_m = std::min(own_m, distance(pose, goal()));
  const Node* from = &goal();
  for (const Node& node : ahead_ | std::views::drop(step_ == Step::kDriving ? 1 : 0)) {
    if (!node.released || distance(pose, *from) > roams_within_m(*from) + reach) break;
    heed(node.edge, *from, node, std::max(way_m, from->within_m + reach));
    from = &node;
  }
  return slowest == nullptr ? Edge() : *slowest;
}

std::vector<ActionState> Route::actions() const {
  std::vector<ActionState> all(ended_.begin(), ended_.end());
  for (const Action& action : last_.actions) all.push_back({action});
  if (step_ == Step::kActing) all[ended_.size()].progress = Progress::kRunning;
  for (const Node& node : ahead_) {
    for (const Action& action : node.actions) all.push_back({action});
  }
  return all;
}

std::optional<Problem> Route::dead_end() const {
  if (dead_end_.empty()) return std::nullopt;
  Problem problem =
      order_.problem("orderStuck", "the order can go no further, so cancel it: " + dead_end_);
  problem.fatal = true;
  return problem;
}

}  // namespace leash::vda5050
