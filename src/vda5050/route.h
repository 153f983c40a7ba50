// One order's progress. It gives the robot one task at a time, and only for what is released, so
// the robot never gets ahead of it.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "vda5050/robot.h"

namespace leash::vda5050 {

enum class Progress : std::uint8_t { kWaiting, kRunning, kFinished, kFailed };

struct ActionState {
  Action action;
  Progress progress = Progress::kWaiting;
  std::string result;
  bool told = false;  // A state has carried an instant action's end.
};

class Route {
 public:
  Route(const Settings& settings, Robot& robot) : settings_(settings), robot_(robot) {}

  // The standard's steps for accepting an order or an update, but for a repeat.
  [[nodiscard]] std::optional<Problem> check(const Order& order, const Facts& facts) const;
  [[nodiscard]] bool holds(const Order& order) const {
    return order.id == order_.id && order.update == order_.update;
  }
  // It has passed check().
  void take(Order order, const Facts& facts);
  // The first stops the robot, and the second is for when it stands. Until then the nodes stay,
  // since a fleet manager takes an order with none left for done.
  void cancel();
  void clear_if_cancelled();
  // True if anything below has changed.
  bool advance(const Facts& facts, bool paused);

  // It has nodes or actions left, released or not, or is at a dead end.
  [[nodiscard]] bool is_active() const {
    return !ahead_.empty() || !last_.actions.empty() || !dead_end_.empty();
  }
  [[nodiscard]] const Order& order() const { return order_; }  // Without its nodes.
  [[nodiscard]] const Node& last_node() const { return last_; }
  [[nodiscard]] const std::deque<Node>& ahead() const { return ahead_; }
  [[nodiscard]] std::vector<ActionState> actions() const;
  // Why it can go no further. Only cancel() ends that.
  [[nodiscard]] std::optional<Problem> dead_end() const;

 private:
  enum class Step : std::uint8_t { kNone, kDriving, kActing };
  struct Point {
    double x, y;
  };
  struct Traversed {
    Point from, to;
    double within_m;  // Of its last node.
    Edge edge;
  };

  [[nodiscard]] std::size_t released() const;
  [[nodiscard]] std::optional<Problem> check_actions(const Order& update) const;
  [[nodiscard]] std::optional<Problem> check_start(const Order& order, const Facts& facts) const;
  [[nodiscard]] bool has_reached(const Node& first, const Pose& pose) const;
  [[nodiscard]] double braking_m() const;
  [[nodiscard]] double starts_within_m(const Node& node) const;
  [[nodiscard]] double roams_within_m(const Node& node) const;
  [[nodiscard]] std::optional<double> strays_m(const Pose& pose) const;
  // Of the step that is under way.
  [[nodiscard]] const Node& goal() const { return step_ == Step::kActing ? last_ : ahead_.front(); }
  [[nodiscard]] bool is_frozen(const Facts& facts, const Node& goal) const;
  bool end_step(const Facts& facts);
  bool traverse(const Pose& pose);
  bool begin_step(const Facts& facts, bool was_idle);
  void go_back();
  void end_action(Progress progress, const std::string& result);
  void note_end(Action action, Progress progress, const std::string& result);
  bool give_up(const std::string& why);  // Always true, since the step has ended.
  [[nodiscard]] Edge slowest_edge(const Facts& facts) const;

  const Settings& settings_;
  Robot& robot_;
  Order order_;
  Node last_;  // Its actions are those that have yet to end.
  std::deque<Node> ahead_;
  std::deque<ActionState> ended_;
  Step step_ = Step::kNone;
  TaskId task_{};                // The last step's.
  Instant give_up_at_ = kNever;  // Once the task is done, but the node is not reached.
  Pose before_;                  // At the last call of advance().
  Instant rested_at_;
  std::optional<Pose> held_at_;   // Where the present pause or halt found the robot.
  bool gave_way_ = false;         // To another task or a push, since its place was last checked.
  std::deque<Traversed> behind_;  // Edges with a limit, whose last node the robot is still near.
  std::vector<Action> joining_;   // All that the last released node was ever given.
  std::string dead_end_;
  bool cancelled_ = false;
};

}  // namespace leash::vda5050
