// Applies the Rules to the robot, between DDS's threads, the tick thread and the disk.
#pragma once

#include <cstddef>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/orders/rules.h"

namespace leash::ros {

// Any thread may call it, and each call reaches the base at once, however busy the loop is. The
// calls are as in Rules.
class Orders {
 public:
  // All four references must outlive it.
  Orders(const io::Clock& clock, const Settings& settings, Base& base, host::DeployedRobot& robot,
         host::Voice voice);
  ~Orders();

  void go_deaf();
  void forget_publishers();
  void listen();

  void on_stop(std::size_t index, const Origin& origin, bool stop);
  void on_presence(std::size_t index, PublisherId id, bool there);
  void on_restrainer(const std::string& topic, PublisherId id, QosLevel reader, bool there);
  void on_drops(Instant since, bool reliable);
  [[nodiscard]] std::set<std::string> topics_to_ask();
  void on_count(PublisherId id, std::uint64_t number, Instant as_of);
  void on_restraint(PublisherId id, std::uint64_t number, bool found);
  void on_known(PublisherId id, std::uint64_t number);
  void on_shared_sensor(const std::string& topic);
  void on_release(const Origin& origin, std::string_view what);
  void on_hold(const Origin& origin, bool hold);
  void on_limit(const Origin& origin, double m_s);
  // True if it is to be obeyed.
  bool on_instruction(const Origin& origin, std::string_view text);
  Result<> on_task(const Origin& origin, std::optional<Word> start, Rules::Claim claim);
  void on_effect(const Origin& origin, ChoiceTopic::Effect effect);
  void on_repeat(const Origin& origin, const RouteStart& route);
  void on_instruction_end();
  void on_task_end(const RouteStart& route);
  std::optional<std::string> on_pin(const Origin& origin, const std::string& json,
                                    const std::string& replaces);
  void on_refused_pin(const Origin& origin, const std::string& json);

  void review();
  [[nodiscard]] std::string state();
  // Says what holds the robot, where that is news.
  void report();

 private:
  struct Topic {
    std::string name;
    host::Restraints::Flag& mark;
    StopTopic::State reported = StopTopic::State::kClear;
  };

  // Gives `event` the time, and then puts in force what the rules say.
  void obey(const std::function<void(Instant)>& event);
  // Gives the time, and tells the rules what the wall clock says.
  Instant read_clocks();
  [[nodiscard]] bool is_idle() const;
  void tell_base();
  [[nodiscard]] std::string how_to_replace(std::string_view key) const;
  void warn_of_stricter(Instant now, const std::string& topic);
  [[nodiscard]] std::string advice(const std::string& topic, StopTopic::State state) const;

  const io::Clock& clock_;
  const Settings& settings_;
  Base& base_;
  host::DeployedRobot& robot_;
  const host::Voice voice_;
  std::mutex mutex_;
  io::Warnings warnings_{voice_.warn};
  std::vector<Topic> topics_;
  std::optional<Rules> rules_;  // Its Set is the robot's, so only obey() may let it change that.
  Rules::Verdict verdict_;
  bool lacks_stop_node_ = false;
  std::set<std::string> reported_;  // The restraints that the operator has been told how to lift.
};

}  // namespace leash::ros
