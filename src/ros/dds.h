// ROS 2's topics, on Cyclone DDS. Whatever opens something throws std::runtime_error if it cannot.
#pragma once

#include <dds/dds.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "ros/origin.h"
#include "ros/settings.h"
#include "ros/types.h"

namespace leash::ros {

// Reliable at least, which suits both kinds of subscriber.
struct WriterQos {
  QosLevel delivery = QosLevel::kReliable;
  int depth = 1;  // Only this many of the newest messages are ever sent again.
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

// One to a process and domain. It keeps to the network addresses that the computer had when it was
// made.
class Participant {
 public:
  using OnPresence = std::function<void(PublisherId, Presence)>;

  // With an Introducer's port, Cyclone itself uses no multicast.
  Participant(const Settings& settings, std::optional<std::uint16_t> introducer);
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;
  // Deletes its readers and writers, once their callbacks have returned.
  ~Participant() { dds_delete(domain_); }

  [[nodiscard]] TopicWriter open_writer(const std::string& topic, MessageType type,
                                        WriterQos offer) const;

  // DDS's threads call both callbacks. A message is valid during the call.
  template <typename Message>
  void read(const std::string& topic, Type<Message> type, QosLevel delivery, auto on_message,
            const OnPresence& on_presence = {}) {
    const auto typed = [on_message](const void* message, Origin origin) {
      on_message(*static_cast<const Message*>(message), origin);
    };
    open_reader(topic, type, readers_.emplace_back(Callbacks{delivery, typed, on_presence}));
  }

  // For a topic whose last message is what counts. No one reader both hears every kind of publisher
  // and gets all that it offers, so there is one of each, and a message may come three times. The
  // first meets every publisher.
  void follow(const std::string& topic, auto type, auto on_message,
              const OnPresence& on_presence = {}) {
    read(topic, type, QosLevel::kBestEffort, on_message, on_presence);
    read(topic, type, QosLevel::kReliable, on_message);
    read(topic, type, QosLevel::kLatched, on_message);
  }

  // Cyclone's timers sleep on the wall clock, so after a step back it falls silent for as long as
  // the step, and its peers forget it. This wakes them.
  void nudge() const { dds_assert_liveliness(handle_); }

 private:
  struct Callbacks {
    QosLevel delivery;
    std::function<void(const void* message, Origin)> on_message;
    OnPresence on_presence;
  };

  static void on_data(dds_entity_t reader, void* callbacks);
  static void on_liveliness(dds_entity_t reader, dds_liveliness_changed_status_t status,
                            void* callbacks);
  void open_reader(const std::string& topic, MessageType type, Callbacks& callbacks);

  dds_entity_t domain_;
  dds_entity_t handle_;
  std::deque<Callbacks> readers_;
};

}  // namespace leash::ros
