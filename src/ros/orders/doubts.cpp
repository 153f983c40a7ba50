#include "ros/orders/doubts.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "ros/orders/strangers.h"

namespace leash::ros {
namespace {

// A publisher that repeats itself at 1 Hz has spoken by then, and nobody need be called.
constexpr Duration kStopAfter = 2s;
constexpr Duration kPatience = Strangers::kPatience;

}  // namespace

orders::Key Doubts::key_of(PublisherId id) {
  return {orders::Source::kLostOrder, orders::Effect::kStop, "after " + to_hex(id)};
}

void Doubts::Publisher::doubt(Instant at, Instant stand_by, Instant stop_by) {
  doubted_at = std::max(doubted_at, at);
  if (topic.empty() || is_known()) return;
  stands_from = std::min(stands_from, stand_by);
  stops_from = std::min(stops_from, stop_by);
}

// Returns whether that ends a stand.
bool Doubts::Publisher::settle(Instant now) {
  if (!is_known()) return false;
  stops_from = kNever;
  return std::exchange(stands_from, kNever) <= now;
}

Doubts::Publisher& Doubts::find(PublisherId id) {
  return find_or_add(publishers_, id, [](const Publisher& one) {
    return std::max(one.there_until, one.counted_at);
  });
}

void Doubts::on_presence(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                         bool there) {
  Publisher& publisher = find(id);
  if (!there) {
    publisher.was_lost = true;
    if (publisher.readers.erase(reader) > 0 && publisher.readers.empty())
      publisher.there_until = now;
    return;
  }
  publisher.reliable |= reader != QosLevel::kBestEffort;
  publisher.readers.insert(reader);
  publisher.there_until = kNever;
  const bool is_new = std::exchange(publisher.topic, topic).empty();
  if (is_new && set_->find(key_of(id)) != nullptr) publisher.imposed = 0;
  if (is_new || publisher.was_lost)
    publisher.doubt(is_new ? last_loss_ : now, now, now + kStopAfter);
}

bool Doubts::on_count(Instant now, PublisherId id, std::uint64_t number, Instant as_of) {
  Publisher& publisher = find(id);
  publisher.written = std::max(publisher.written, number);
  publisher.counted_at = std::max(publisher.counted_at, as_of);
  // Each message is counted a moment before it is heard.
  publisher.doubt(kLongAgo, now + kPatience, now + kPatience);
  return publisher.settle(now);
}

bool Doubts::on_word(Instant now, PublisherId id, std::uint64_t number) {
  const auto known = publishers_.find(id);
  if (known == publishers_.end() || number <= known->second.heard) return false;
  Publisher& speaker = known->second;
  speaker.heard = number;
  // Amid steady losses, a publisher that repeats itself is never known, and never far behind.
  if (speaker.stands_from > now) {
    speaker.stands_from = std::max(speaker.stands_from, speaker.counted_at + kPatience);
    speaker.stops_from = std::max(speaker.stops_from, speaker.stands_from);
  }
  return speaker.settle(now);
}

void Doubts::on_drops(Instant now, Instant since, bool reliable) {
  last_loss_ = now;
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.reliable != reliable || publisher.there_until < since) continue;
    publisher.doubt(now, now + kPatience, now + kStopAfter);
  }
}

void Doubts::on_pause(Instant now) {
  last_loss_ = now;
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.there_until == kNever) publisher.doubt(now, now, now + kStopAfter);
  }
}

void Doubts::on_new_readers(Instant now) {
  on_pause(now);
  for (Publisher& publisher : publishers_ | std::views::values) publisher.readers.clear();
}

void Doubts::impose(PublisherId id, Publisher& publisher) {
  // No release that was given before a further message was lost may end the stop.
  if (std::exchange(publisher.imposed, publisher.written) == publisher.written) return;
  const char* const why = publisher.heard < publisher.written ? "sent a message that never came"
                          : publisher.there_until == kNever   ? "has been silent"
                                                              : "left unheard";
  set_->impose(key_of(id),
               {.serial = std::max(publisher.heard, publisher.written),
                .about = fmt::format("on {}, whose publisher {}", publisher.topic, why)});
}

bool Doubts::review(const Attention& attention) {
  const Instant now = attention.now();
  bool stands = false;
  for (auto& [id, publisher] : publishers_) {
    if (publisher.imposed && set_->find(key_of(id)) == nullptr) {
      publisher.released = std::max(publisher.released, *std::exchange(publisher.imposed, {}));
      publisher.heard = std::max(publisher.heard, publisher.released);
      changed_ = true;
      publisher.doubted_at = kLongAgo;
      publisher.settle(now);
    }
    if (publisher.stands_from == kNever) {
      if (std::exchange(publisher.imposed, {})) set_->withdraw(key_of(id));
      continue;
    }
    stands |= publisher.stands_from <= now;
    const bool lasts = attention.sure() && publisher.stops_from <= now;
    if (lasts || publisher.imposed || publisher.there_until != kNever) impose(id, publisher);
  }
  return stands;
}

std::set<std::string> Doubts::topics_to_ask() const {
  std::set<std::string> topics;
  for (const Publisher& one : publishers_ | std::views::values) {
    if (one.reliable && one.there_until == kNever && !one.is_counted()) topics.insert(one.topic);
  }
  return topics;
}

nlohmann::json Doubts::save() const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    if (publisher.released > 0) saved.push_back({{"id", id}, {"up_to", publisher.released}});
  }
  return saved;
}

void Doubts::load(const nlohmann::json& saved) {
  for (const nlohmann::json& entry : saved) {
    Publisher& publisher = find(entry.at("id"));
    publisher.heard = publisher.released = entry.at("up_to");
  }
}

}  // namespace leash::ros
