// The stop topics and the release topic, between DDS's threads and the tick thread.
#pragma once

#include <cstddef>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/stop_topic.h"

namespace leash::ros {

// Any thread may call it, and each call reaches the base at once, however busy the loop is. A
// topic's index is its place in the settings.
class Stops {
 public:
  // All four references must outlive it.
  Stops(const io::Clock& clock, const Settings& settings, Base& base, host::DeployedRobot& robot,
        host::Voice voice);

  void on_word(std::size_t index, Origin origin, bool stop);
  void on_presence(std::size_t index, PublisherId id, Presence presence);
  void on_release(PublisherId id, std::string_view what);
  void forget_publishers();
  // Notices the sources that have fallen silent. The base does so by itself.
  void review();
  // Says why each topic holds the robot, where that is news.
  void report();

 private:
  struct Topic {
    std::string name;
    host::Restraints::Flag& saved_stop;
    StopTopic rules{saved_stop.is_set()};
    StopTopic::State state = StopTopic::State::kUnheard;
    StopTopic::State reported = StopTopic::State::kClear;
  };
  struct Release {
    PublisherId publisher{};
    std::string what;
    Instant at = Instant::min();
  };

  Result<> release(std::string_view what);
  void apply();
  [[nodiscard]] std::string advice(const std::string& topic, StopTopic::State state) const;

  const io::Clock& clock_;
  const Settings& settings_;
  Base& base_;
  host::DeployedRobot& robot_;
  const host::Voice voice_;
  std::mutex mutex_;
  std::vector<Topic> topics_;
  boost::circular_buffer<Release> releases_{16};
};

}  // namespace leash::ros
