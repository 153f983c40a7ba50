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

bool is_at(const Pose* pose, const Node& node) {
  if (pose == nullptr || distance(*pose, node) > node.within_m) return false;
  return !node.theta || std::abs(std::remainder(pose->theta - *node.theta, 2 * std::numbers::pi)) <=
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

// From anywhere else, the robot would drive where nothing is released.
std::optional<Problem> Route::check_start(const Order& order, const Facts& facts) const {
  if (robot_.has_tasks()) {
    return order.problem("orderError", "the robot is on a task from its own software");
  }
  const Pose* pose = facts.pose();
  if (pose == nullptr) return order.problem("noRouteError", "the robot's position is not known");
  const Node& first = order.nodes[0];
  double allowed = std::max(first.within_m, settings_.node_tolerance_m);
  if (first.id == last_.id) allowed += settings_.top_m_s() * to_seconds(kReaction);
  if (distance(*pose, first) <= allowed) return std::nullopt;
  Problem problem = order.problem(
      "noRouteError", fmt::format("the first node is {:.2f} m from the robot, and may be {:.2f}",
                                  distance(*pose, first), allowed));
  problem.references["nodeId"] = first.id;
  return problem;
}

void Route::take(Order order) {
  std::vector<Node> nodes = std::exchange(order.nodes, {});
  if (order.id != order_.id) {
    last_ = std::move(nodes[0]);
    ended_.clear();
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
}

void Route::cancel() {
  robot_.cancel(std::exchange(task_, {}));
  cancelled_ = true;
}

void Route::clear_if_cancelled() {
  if (!cancelled_) return;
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
  if (step_ == Step::kNone && dead_end_.empty()) changed |= begin_step(facts);
  robot_.set_limit(step_ == Step::kNone ? Edge() : slowest_edge(facts));
  return changed;
}

// Only the robot's position shows that a node is reached. A model's word does not.
bool Route::end_step(const Facts& facts) {
  const TaskStatus task = robot_.status(task_);
  if (task.state == TaskState::kQueued) return false;
  const bool done = task.state == TaskState::kDone;
  if (!done && task.state != TaskState::kCurrent) {
    give_up(task.reason);
  } else if (step_ == Step::kActing) {
    if (!done) return false;
    end_action(Progress::kFinished, task.reason);
  } else if (is_at(facts.pose(), ahead_.front())) {
    last_ = std::move(ahead_.front());
    ahead_.pop_front();
  } else {
    if (done) give_up_at_ = std::min(give_up_at_, facts.now + kRollOut);
    if (facts.pose() == nullptr || facts.pose()->seen < give_up_at_) return false;
    give_up(fmt::format("{}, but the robot is {:.2f} m from the node, or not turned as it asks",
                        task.reason, distance(*facts.pose(), ahead_.front())));
  }
  step_ = Step::kNone;
  return true;
}

bool Route::begin_step(const Facts& facts) {
  const bool acts = !last_.actions.empty();
  const bool drives = !acts && !ahead_.empty() && ahead_.front().released;
  if (!drives) robot_.finish(task_);  // So that the plan which is driving ends.
  if (!acts && !drives) {
    task_ = {};
    return false;
  }
  step_ = acts ? Step::kActing : Step::kDriving;
  give_up_at_ = kNever;
  robot_.set_limit(slowest_edge(facts));
  const std::string& id = acts ? last_.actions.front().id : ahead_.front().id;
  task_ = robot_.follow(task_, shorten(order_.id + "/" + id, wire::kMaxNameBytes),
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

void Route::give_up(const std::string& why) {
  dead_end_ = why;
  if (step_ == Step::kActing) end_action(Progress::kFailed, why);
}

// An edge's limit holds from where the robot must brake for its first node, until the robot has
// left its last. With no position, it would not know when its base had ended.
Edge Route::slowest_edge(const Facts& facts) const {
  if (step_ == Step::kDriving && facts.pose() == nullptr) return {ahead_.front().edge.id, 0};
  const Edge* slowest = nullptr;
  const auto heed = [&](const Edge& edge) {
    if (edge.max_m_s && (slowest == nullptr || edge.max_m_s < slowest->max_m_s)) slowest = &edge;
  };
  const Pose pose = facts.last_pose.value_or(Pose{});
  if (step_ == Step::kActing || distance(pose, last_) <= last_.within_m) heed(last_.edge);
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
