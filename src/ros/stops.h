// The stop topics, between DDS's threads, the tick thread and the loop.
#pragma once

#include <cstddef>
#include <mutex>
#include <string>
#include <vector>

#include "host/console.h"
#include "io/clock.h"
#include "io/disk/disk.h"
#include "ros/base.h"
#include "ros/stop_topic.h"

namespace leash::ros {

// A topic's index is its place in `names`. A stop by hand outlives the process, as an empty file
// on `disk`.
class Stops {
 public:
  Stops(const io::Clock& clock, const std::vector<std::string>& names, Base& base, io::Disk& disk,
        host::Voice voice);

  // Any thread may make these calls. They reach the base at once, however busy the loop is.
  void on_word(std::size_t index, Origin origin, bool stop);
  void on_presence(std::size_t index, PublisherId id, Presence presence);

  // The rest are for the loop.
  void forget_publishers();
  // Call it at 10 Hz or more while the robot can move. True if there has been a release by hand.
  bool review();
  // Says why each topic holds the robot, where that is news.
  void report();

 private:
  struct Topic {
    std::string name;
    StopTopic rules;
    StopTopic::State state = StopTopic::State::kUnheard;
  };
  // What has been done about a topic. The loop alone uses it.
  struct Handled {
    bool saved_stop = false;
    bool told_of_quiet = false;
    std::uint64_t releases = 0;
    StopTopic::State reported = StopTopic::State::kClear;
  };

  void apply();

  const io::Clock& clock_;
  Base& base_;
  io::Disk& disk_;
  const host::Voice voice_;
  std::mutex mutex_;
  std::vector<Topic> topics_;
  std::vector<Handled> handled_;
};

}  // namespace leash::ros
