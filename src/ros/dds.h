// ROS 2's topics, on Cyclone DDS. Constructors throw std::runtime_error.
#pragma once

#include <dds/dds.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "ros/origin.h"
#include "ros/settings.h"
#include "ros/types.h"

namespace leash::ros {

// Deletes a DDS entity and its children, once their callbacks have returned.
class Entity {
 public:
  Entity(dds_entity_t handle, const std::string& what);
  Entity(const Entity&) = delete;
  Entity& operator=(const Entity&) = delete;
  ~Entity() { dds_delete(handle_); }

  [[nodiscard]] dds_entity_t get() const { return handle_; }

 private:
  dds_entity_t handle_;
};

// One to a process and domain. It must outlive its readers and writers. It keeps to the network
// addresses that the computer had when it was made.
class Participant {
 public:
  // With an Introducer's port, Cyclone itself uses no multicast.
  Participant(const Settings& settings, std::optional<std::uint16_t> introducer);

  [[nodiscard]] dds_entity_t get() const { return participant_.get(); }
  // Cyclone's timers sleep on the wall clock, so after a step back it falls silent for as long as
  // the step, and its peers forget it. This wakes them.
  void nudge() const { dds_assert_liveliness(get()); }

 private:
  Entity domain_;
  Entity participant_;
};

class Reader {
 public:
  // DDS's threads call both. A message is of the reader's type, and valid during the call.
  using OnMessage = std::function<void(const void* message, Origin)>;
  using OnPresence = std::function<void(PublisherId, Presence)>;

  Reader(const Participant& participant, const std::string& topic,
         const dds_topic_descriptor_t& type, Delivery delivery, OnMessage on_message,
         OnPresence on_presence = {});

 private:
  static void on_data(dds_entity_t reader, void* self);
  static void on_liveliness(dds_entity_t reader, dds_liveliness_changed_status_t status,
                            void* self);
  dds_entity_t create(const Participant& participant, const std::string& topic,
                      const dds_topic_descriptor_t& type);

  Delivery delivery_;
  OnMessage on_message_;
  OnPresence on_presence_;
  Entity reader_;
};

// Reliable at least, which suits both kinds of subscriber.
struct WriterQos {
  Delivery delivery = Delivery::kReliable;
  int depth = 1;  // Only this many of the newest messages are ever sent again.
  // A message is not sent again after this, and Cyclone subscribers keep it no longer.
  std::optional<Duration> lifespan;
};

// No call but flush() waits for a subscriber.
class Writer {
 public:
  Writer(const Participant& participant, const std::string& topic,
         const dds_topic_descriptor_t& type, WriterQos qos);

  [[nodiscard]] bool write(const void* message) const;
  // For a topic of strings.
  void say(const std::string& text) const;
  // Until every subscriber has what was written, or for that long.
  void flush(Duration limit) const { dds_wait_for_acks(writer_.get(), DDS_USECS(limit.count())); }
  [[nodiscard]] bool has_subscriber() const;
  // Counts those that have left too.
  [[nodiscard]] std::uint32_t subscribers_met() const;
  // Some subscriber has asked for more than this writer offers.
  [[nodiscard]] bool has_met_other_qos() const;

 private:
  [[nodiscard]] dds_publication_matched_status_t matches() const;

  Entity writer_;
};

}  // namespace leash::ros
