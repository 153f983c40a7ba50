// A robot as a VDA 5050 fleet manager sees it. It has no clock, socket or thread.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "vda5050/replays.h"
#include "vda5050/route.h"

namespace leash::vda5050 {

inline constexpr std::string_view kInstantActions[] = {"startPause", "stopPause", "cancelOrder",
                                                       "stateRequest", "factsheetRequest"};
inline constexpr Duration kLeastStateGap = 100ms;

enum class Delivery : std::uint8_t {
  kLive,
  kQueued,   // In the robot's session, while it was away.
  kFlagged,  // It was sent to be retained: just now, or long ago to a broker that is bridged.
  kStored,   // The broker had it before the connection.
};

class Vehicle {
 public:
  struct Due {
    bool state = false;
    bool factsheet = false;
  };

  // `paused` and `replays` are as the last boot left them.
  Vehicle(const Settings& settings, Robot& robot, bool paused, Replays replays = {})
      : settings_(settings),
        robot_(robot),
        route_(settings, robot),
        paused_(paused),
        replays_(std::move(replays)) {}

  // `topic` is the last level.
  void on_message(const Facts& facts, std::string_view topic, std::string_view text,
                  Delivery delivery);
  void on_connected() { due_ = {true, true}; }
  // Call it after each of those, after each new pose, and ten times a second. It says what to
  // publish now.
  Due step(const Facts& facts);
  // For the end. Until then, the vehicle calls it.
  void save_replays(bool awaited = false);

  [[nodiscard]] const Route& route() const { return route_; }
  [[nodiscard]] bool is_paused() const { return paused_; }
  // The robot's own software has given it work.
  [[nodiscard]] bool is_manual() const { return robot_.has_tasks() && !route_.is_active(); }
  [[nodiscard]] const std::deque<ActionState>& instant_actions() const { return instant_; }
  [[nodiscard]] std::vector<Problem> problems(const Facts& facts) const;

 private:
  struct Refusal {
    Problem problem;
    bool told = false;      // A state has carried it.
    bool outdated = false;  // An order has been accepted since.
  };

  void on_order(const Facts& facts, std::string_view text, Delivery delivery);
  // Null if it is not.
  const char* why_old(WallTime now, std::string_view topic, std::string_view text,
                      const std::string& timestamp, Delivery delivery);
  // A further test, for what would let the robot move.
  [[nodiscard]] const char* why_not_new(WallTime now, const std::string& timestamp,
                                        Delivery delivery) const;
  void on_instant_action(Instant now, const Action& action, const char* why_old);
  void set_pause(bool paused);
  Progress perform(Instant now, const Action& action);
  void end_running(std::string_view type, Progress progress, const std::string& result = {});
  void refuse(const Action& action, std::string type, std::string why);
  void refuse(Problem problem);

  const Settings& settings_;
  Robot& robot_;
  Route route_;
  bool paused_;
  Replays replays_;
  bool replays_changed_ = true;
  Instant saves_replays_at_;
  std::deque<ActionState> instant_;
  std::deque<Refusal> refusals_;
  std::deque<std::string> past_orders_;
  std::deque<Action> past_actions_;
  Instant stops_from_;  // The last pause or cancellation.
  Instant unrested_since_ = kNever;
  Due due_;
  std::tuple<bool, bool, std::vector<Problem>> told_;
  std::optional<Instant> told_at_;
};

}  // namespace leash::vda5050
