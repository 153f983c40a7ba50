// ROS 2's topics, on Cyclone DDS. Constructors throw std::runtime_error.
#pragma once

#include <dds/dds.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "ros/introducer.h"
#include "ros/messages.h"
#include "ros/settings.h"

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

// One to a process and domain. It must outlive its readers and writers, and its loop must not
// run again once it is gone.
class Participant {
 public:
  Participant(io::Loop& loop, const Settings& settings);

  [[nodiscard]] dds_entity_t get() const { return participant_.get(); }
  // Cyclone's timers sleep on the wall clock, so after a step back it falls silent for as long as
  // the step, and its peers forget it. This wakes them.
  void nudge() const { dds_assert_liveliness(get()); }

 private:
  std::optional<Introducer> introducer_;  // Where Cyclone itself has no multicast.
  Entity domain_;
  Entity participant_;
};

// A reader hears every writer that offers at least this much.
enum class Delivery : std::uint8_t { kBestEffort, kReliable, kLatched };

class Reader {
 public:
  // A DDS thread calls `on_message` with each message, a `type`, which is valid during the call.
  Reader(const Participant& participant, const std::string& topic,
         const dds_topic_descriptor_t& type, Delivery delivery,
         std::function<void(const void*)> on_message);

 private:
  static void on_data(dds_entity_t reader, void* self);
  dds_entity_t create(const Participant& participant, const std::string& topic,
                      const dds_topic_descriptor_t& type, Delivery delivery);

  std::function<void(const void*)> on_message_;
  Entity reader_;
};

// Reliable, which suits both kinds of subscriber, but only the newest message is ever sent again.
class Writer {
 public:
  // A message is not sent again after `lifespan`, and Cyclone subscribers keep it no longer.
  Writer(const Participant& participant, const std::string& topic,
         const dds_topic_descriptor_t& type, Duration lifespan);

  [[nodiscard]] bool write(const void* message) const;
  [[nodiscard]] bool has_subscriber() const;
  // Some subscriber has asked for more than this writer offers.
  [[nodiscard]] bool has_met_other_qos() const;

 private:
  Entity writer_;
};

}  // namespace leash::ros
