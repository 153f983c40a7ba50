#include "vda5050/route.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>
#include <utility>

#include "base/quotes.h"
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

bool is_at(const Pose& pose, const Node& node) {
  if (distance(pose, node) > node.within_m) return false;
  return !node.theta || std::abs(std::remainder(pose.theta - *node.theta, 2 * std::numbers::pi)) <=
                            node.within_rad;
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
  return step_ == Step::kNone && base == 0 ? check_start(order, facts) : std::nullopt;
}

double Route::stands_within_m(const Node& node) const {
  return std::max(node.within_m, settings_.node_tolerance_m) +
         (node.id == last_.id ? settings_.top_m_s() * to_seconds(kReaction) : 0);
}

// From anywhere else, the robot would drive where nothing is released.
std::optional<Problem> Route::check_start(const Order& order, const Facts& facts) const {
  if (robot_.has_tasks()) {
    return order.problem("orderError", "the robot is on a task from its own software");
  }
  const Pose* pose = facts.pose();
  if (pose == nullptr) return order.problem("noRouteError", "the robot's position is not known");
  const Node& first = order.nodes[0];
  const double allowed = stands_within_m(first);
  if (distance(*pose, first) <= allowed) return std::nullopt;
  Problem problem = order.problem(
      "noRouteError", fmt::format("the first node is {:.2f} m from the robot, and may be {:.2f}",
                                  distance(*pose, first), allowed));
  problem.references["nodeId"] = first.id;
  return problem;
}

void Route::take(Order order) {
  std::vector<Node> nodes = std::exchange(order.nodes, {});
  const bool was_active = is_active();
  if (order.id != order_.id) {
    last_ = std::move(nodes[0]);
    ended_.clear();
    leaving_.clear();
    cancelled_ = false;
  } else {
    ahead_.resize(released());
    // The node that joins the two comes again. Some fleet managers add actions to it.
    std::set<std::string> known;
    for (const ActionState& state : actions()) known.insert(state.action.id);
    Node& end = ahead_.empty() ? last_ : ahead_.back();
    for (Action& action : nodes[0].actions) {
      if (!known.contains(action.id)) end.actions.push_back(std::move(action));
    }
  }
  std::move(nodes.begin() + 1, nodes.end(), std::back_inserter(ahead_));
  order_ = std::move(order);
  if (!was_active && is_active()) robot_.begin_order();
}

void Route::cancel() {
  robot_.end_order("the fleet manager cancelled its order");
  cancelled_ = true;
}

void Route::clear_if_cancelled() {
  if (!cancelled_) return;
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

bool Route::advance(const Facts& facts) {
  if (cancelled_) return false;
  bool changed = step_ != Step::kNone && end_step(facts);
  if (changed) step_ = Step::kNone;
  if (step_ == Step::kNone && dead_end_.empty()) changed |= begin_step(facts);
  before_ = facts.last_pose.value_or(Pose{});
  if (step_ == Step::kDriving) {
    std::erase_if(leaving_, [&](const auto& end) { return distance(before_, end) > end.within_m; });
  }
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
  if (facts.pose() == nullptr) return false;
  const Pose& pose = *facts.pose();
  const double away_m = distance(pose, goal());
  if (std::exchange(gave_way_, false) && step_ == Step::kActing &&
      away_m > stands_within_m(last_)) {
    return give_up(fmt::format("another task left the robot {:.2f} m from the node", away_m));
  }
  if (step_ == Step::kActing && done) {
    end_action(Progress::kFinished, task.reason);
    return true;
  }
  if (step_ == Step::kDriving && traverse(pose)) return true;
  const double off_m = distance(pose, nearest(began_, goal(), pose));
  if (off_m > settings_.max_detour_m + goal().within_m) {
    return give_up(fmt::format(
        "the robot is {:.2f} m off the way to {}, which is more than max_detour_m allows", off_m,
        in_quotes(goal().id)));
  }
  if (done) give_up_at_ = std::min(give_up_at_, facts.now + kRollOut);
  if (pose.seen < give_up_at_) return false;
  return give_up(
      fmt::format("{}, but the robot is {:.2f} m from the node, or not turned as it asks",
                  task.reason, away_m));
}

// Between two poses the robot drove a line, which may cross several nodes. A pose that is much
// further than it could have driven is a correction, and crosses none.
bool Route::traverse(const Pose& pose) {
  const double seconds = to_seconds(std::min(pose.seen - before_.seen, kPoseLasts) + kReaction);
  Pose from = distance(before_, pose) <= settings_.top_m_s() * seconds ? before_ : pose;
  const std::size_t left = ahead_.size();
  while (last_.actions.empty() && !ahead_.empty() && ahead_.front().released) {
    from = nearest(pose, from, ahead_.front());
    if (!is_at(from, ahead_.front())) break;
    last_ = std::move(ahead_.front());
    ahead_.pop_front();
    if (last_.edge.max_m_s) leaving_.push_back({last_.x, last_.y, last_.within_m, last_.edge});
  }
  return ahead_.size() < left;
}

bool Route::begin_step(const Facts& facts) {
  const bool acts = !last_.actions.empty();
  const bool drives = !acts && !ahead_.empty() && ahead_.front().released;
  // So that the plan which is driving ends.
  if (!drives) robot_.finish_step("the robot reached the node");
  if (!is_active()) {
    robot_.end_order("the order is finished");
    return false;
  }
  if (const auto why = robot_.why_order_is_over()) return give_up(*why);
  if (!acts && !drives) return false;
  step_ = acts ? Step::kActing : Step::kDriving;
  give_up_at_ = kNever;
  began_ = facts.last_pose.value_or(Pose{});
  robot_.set_limit(slowest_edge(facts));
  const std::string& id = acts ? last_.actions.front().id : ahead_.front().id;
  task_ = robot_.follow(shorten(order_.id + "/" + id, wire::kMaxNameBytes),
                        acts ? last_.actions.front().instruction : ahead_.front().instruction);
  return true;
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

// An edge's limit holds from where the robot must brake for its first node, until the robot has
// left its last. With no position, it would not know when its base had ended.
Edge Route::slowest_edge(const Facts& facts) const {
  if (facts.pose() == nullptr) return {goal().edge.id, 0};
  const Edge* slowest = nullptr;
  const auto heed = [&](const Edge& edge) {
    if (edge.max_m_s && (slowest == nullptr || edge.max_m_s < slowest->max_m_s)) slowest = &edge;
  };
  const Pose pose = facts.last_pose.value_or(Pose{});
  for (const EdgeEnd& end : leaving_) heed(end.edge);
  const double reach = settings_.top_m_s() * to_seconds(facts.now - pose.seen + kReaction);
  for (const Node& node : ahead_) {
    if (!node.released) break;
    heed(node.edge);
    if (distance(pose, node) > node.within_m + reach) break;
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
