// ROS 2's topics, on Cyclone DDS. Whatever opens something throws std::runtime_error if it cannot.
#pragma once

#include <dds/dds.h>

#include <atomic>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/clock.h"
#include "ros/dds/arrivals.h"
#include "ros/dds/local_stamps.h"
#include "ros/dds/origin.h"
#include "ros/dds/parameter.h"
#include "ros/dds/reach.h"
#include "ros/dds/sockets.h"
#include "ros/dds/types.h"

namespace leash::ros {

// Reliable at least, which suits both kinds of subscriber.
struct WriterQos {
  QosLevel delivery = QosLevel::kReliable;
  int depth = 1;    // Only this many of the newest messages are ever sent again.
  int latched = 1;  // This many of them go to a subscriber that comes late.
  // A message is not sent again after this, and Cyclone subscribers keep it no longer.
  std::optional<Duration> lifespan;
};

// Valid while its Participant lives. No call but flush() waits for a subscriber.
struct TopicWriter {
  [[nodiscard]] bool write(const void* message) const { return dds_write(handle, message) == 0; }
  // For a topic of strings.
  void say(const std::string& text) const;
  // Until every subscriber has what was written, or for that long.
  void flush(Duration limit) const { dds_wait_for_acks(handle, DDS_USECS(limit.count())); }
  // Its `total_count` takes in those that have left.
  [[nodiscard]] dds_publication_matched_status_t subscribers() const;
  // Some subscriber has asked for more than this writer offers.
  [[nodiscard]] bool has_met_other_qos() const;

  dds_entity_t handle;
};

class Domain;

// An instance of DDS, with sockets and threads of its own. It keeps to the network addresses that
// the computer had when it was made.
class Participant {
 public:
  using OnPresence = std::function<void(PublisherId, QosLevel reader, bool there)>;
  struct Options {
    std::uint32_t instance = 0;               // Tells apart those of one process and domain.
    std::optional<std::uint16_t> introducer;  // With its port, Cyclone itself uses no multicast.
    // A node that was given up for lost is back. Fast DDS will not list its topics a second time.
    std::function<void()> on_return;
    // As in Strangers. A message is known once it is heard, and all are on any other topic.
    std::function<void(PublisherId, std::uint64_t, bool found)> on_restraint = [](auto...) {};
    std::function<void(PublisherId, std::uint64_t)> on_known = [](auto...) {};
    std::function<void()> on_node = [] {};  // It has found one.
    std::set<std::string> restraints;  // Their topics. Publishers are found before readers open.
    // As in Doubts, for the publishers that may be on those topics.
    std::function<void(PublisherId, std::uint64_t, Instant as_of)> on_count = [](auto...) {};
    // Nothing is sent to it a second time, so each message is its publisher's last.
    bool best_effort = false;
  };

  // DDS's threads make every callback.
  Participant(const io::Clock& clock, const Reach& reach, Options options);
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;
  // Deletes its readers and writers, once their callbacks have returned.
  ~Participant();

  [[nodiscard]] TopicWriter open_writer(const std::string& topic, MessageType type,
                                        WriterQos offer);

  [[nodiscard]] RemoteParameter open_parameter(const std::string& node,
                                               const std::string& name) const {
    return {handle_, node, name};
  }

  // A message is valid during the call.
  template <typename Message>
  void read(const std::string& topic, Type<Message> type, QosLevel delivery, auto on_message,
            const OnPresence& on_presence = {}) {
    const auto typed = [on_message](const void* message, const Origin& origin) {
      on_message(*static_cast<const Message*>(message), origin);
    };
    open(readers_.emplace_back(Reader{*this, topic, type, delivery, typed, on_presence}));
  }
  // Has each reliable publisher on those of its readers' topics send a heartbeat, as it does for
  // any new reader. Until the next call, a message on them may wait behind one that was lost.
  void ask_for_counts(const std::set<std::string>& topics);
  // Deletes its writers and its other readers, and makes no other callback.
  void only_read(const std::set<std::string>& topics);

  // Cyclone's timers, and its check of leases, sleep on the wall clock. After a step back they
  // sleep on for as long as the step, unless this wakes them.
  void nudge() const;
  // As in Sockets.
  [[nodiscard]] std::uint64_t drops() const { return sockets_.drops(); }

 private:
  struct Reader {
    struct Match {
      PublisherId publisher{};
      LocalStamps::Birth birth;
      std::uint64_t last_number = 0;
      bool left = false;
    };

    Participant& owner;
    std::string topic;
    MessageType type;
    QosLevel delivery;
    std::function<void(const void* message, const Origin&)> on_message;
    OnPresence on_presence;
    dds_entity_t handle = 0;
    // Cyclone makes one call at a time for a reader.
    std::map<dds_instance_handle_t, Match> matches;

    Match& find(dds_entity_t own, dds_instance_handle_t publisher);
  };

  static void on_data(dds_entity_t handle, void* reader);
  static void on_liveliness(dds_entity_t handle, dds_liveliness_changed_status_t status,
                            void* reader);
  static void on_node(dds_entity_t handle, void* participant);
  static void on_publisher(dds_entity_t handle, void* participant);
  bool on_received(std::string_view packet, const sockaddr_in& from, Instant came_after);
  dds_entity_t watch(dds_entity_t list, dds_on_data_available_fn on_change);
  void open(Reader& reader);
  Origin trace(const Reader& reader, Reader::Match& match, std::int64_t written_ns);

  const io::Clock& clock_;
  const Options options_;
  const bool on_subnet_;
  const std::vector<in_addr_t> own_addresses_;
  std::mutex mutex_;  // For the next four.
  Arrivals arrivals_;
  LocalStamps stamps_;
  std::map<PublisherId, LocalStamps::Birth> births_;  // Of every publisher that is there.
  std::set<PublisherId> bystanders_;                  // Those of them that give no restraints.
  std::atomic<bool> retiring_ = false;
  Sockets sockets_;
  std::unique_ptr<Domain> domain_;
  dds_entity_t handle_;
  dds_entity_t nodes_ = 0;  // Reads who comes and goes.
  std::vector<dds_entity_t> writers_;
  std::vector<dds_entity_t> askers_;
  std::deque<Reader> readers_;
  boost::circular_buffer<PublisherId> lost_nodes_{4096};
};

}  // namespace leash::ros
