// The bridge's readers and writers, which are tied to the computer's present addresses.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "ros/dds.h"

namespace leash::ros {

class Session {
 public:
  // A latched subscriber that comes late is given this many statuses.
  static constexpr int kStatusDepth = 256;

  // As for Participant.
  Session(const Settings& settings, std::optional<std::uint16_t> introducer);

  // DDS's threads call `on_message` with each Message and its Origin.
  template <typename Message>
  void read(const std::string& topic, Delivery delivery, auto on_message,
            const Reader::OnPresence& on_presence = {}) {
    readers_.emplace_back(
        participant, topic, *kTypeOf<Message>, delivery,
        [on_message](const void* message, Origin origin) {
          on_message(*static_cast<const Message*>(message), origin);
        },
        on_presence);
  }

  // For a topic whose last message is what counts. No one reader both hears every kind of publisher
  // and gets all that it offers, so there is one of each, and a message may come three times. The
  // first meets every publisher.
  template <typename Message>
  void follow(const std::string& topic, auto on_message,
              const Reader::OnPresence& on_presence = {}) {
    read<Message>(topic, Delivery::kBestEffort, on_message, on_presence);
    read<Message>(topic, Delivery::kReliable, on_message);
    read<Message>(topic, Delivery::kLatched, on_message);
  }

  const Participant participant;
  const Writer commands;
  const Writer status;
  const Writer list;
  const Writer answers;

 private:
  std::deque<Reader> readers_;
};

}  // namespace leash::ros
