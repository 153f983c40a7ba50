#include "ros/orders/doubts.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ros/orders/attention.h"

namespace leash::ros {
namespace {

// What waited in the sockets is read within this long, before or after a loss is noticed.
constexpr Duration kBacklog = 500ms;
// A best-effort publisher that repeats itself at 1 Hz has spoken again by then.
constexpr Duration kNextWord = kBacklog + 1500ms;

}  // namespace

orders::Key Doubts::key_of(PublisherId id) {
  return {orders::Source::kLostOrder, orders::Effect::kStop, "after " + to_hex(id)};
}

void Doubts::on_presence(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                         bool there) {
  Publisher& publisher =
      find_or_add(publishers_, id, [](const Publisher& one) { return one.left_at; });
  publisher.topic = topic;
  publisher.left_at = there ? kNever : std::min(publisher.left_at, now);
  if (reader != QosLevel::kBestEffort && !std::exchange(publisher.reliable, true)) {
    publisher.doubted_at = kNever;
  }
  // It may have come, and spoken, during the loss.
  const Instant lost_at = lost_at_.at(publisher.reliable ? 1 : 0);
  if (there && now - kBacklog <= lost_at) publisher.doubted_at = lost_at;
  // A long pause makes every node seem to leave.
  if (there && publisher.reliable && std::exchange(publisher.imposed, false)) {
    set_->withdraw(key_of(id));
  }
}

void Doubts::on_word(Instant now, const Origin& origin) {
  if (const auto known = publishers_.find(origin.publisher); known != publishers_.end()) {
    Publisher& speaker = known->second;
    const bool is_new = origin.number > speaker.number;
    speaker.number = std::max(speaker.number, origin.number);
    if (speaker.doubted_at != kNever && (!is_new || now - kBacklog <= speaker.doubted_at)) return;
    speaker.doubted_at = kNever;
    speaker.imposed = false;
  }
  set_->withdraw(key_of(origin.publisher), origin.number);
}

void Doubts::on_loss(Instant now, bool reliable) {
  lost_at_.at(reliable ? 1 : 0) = now;
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.reliable != reliable || publisher.left_at < now - kBacklog) continue;
    publisher.doubted_at = reliable ? now : std::min(publisher.doubted_at, now);
  }
}

void Doubts::forget_publishers() {
  std::erase_if(publishers_, [](const auto& entry) { return entry.second.doubted_at == kNever; });
}

void Doubts::review(Instant now) {
  for (auto& [id, publisher] : publishers_) {
    if (publisher.doubted_at == kNever) continue;
    const bool gone = publisher.left_at != kNever;
    const Duration doubted_for = now - publisher.doubted_at;
    const bool lifted = publisher.imposed && set_->find(key_of(id)) == nullptr;
    if (lifted || (publisher.reliable && !gone && doubted_for >= Attention::kCatchUp)) {
      publisher.doubted_at = kNever;
      publisher.imposed = false;
    } else if ((gone || (!publisher.reliable && doubted_for >= kNextWord)) &&
               !std::exchange(publisher.imposed, true)) {
      set_->impose(key_of(id),
                   {.serial = publisher.number,
                    .about = fmt::format("on {}, since packets were dropped and a publisher {}",
                                         publisher.topic,
                                         gone ? "left" : "is best-effort and does not repeat")});
    }
  }
}

}  // namespace leash::ros
