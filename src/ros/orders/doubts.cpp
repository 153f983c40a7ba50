#include "ros/orders/doubts.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ros/orders/attention.h"

namespace leash::ros {
namespace {

// What waited in the sockets is read within this long, before or after a loss is noticed.
constexpr Duration kBacklog = 500ms;
// A publisher that repeats itself at 1 Hz has spoken again by then.
constexpr Duration kNextWord = kBacklog + 1500ms;

}  // namespace

orders::Key Doubts::key_of(PublisherId id) {
  return {orders::Source::kLostOrder, orders::Effect::kStop, "after " + to_hex(id)};
}

// One that must speak is timed from the first loss, or steady losses would put that off for good.
void Doubts::Publisher::doubt(Instant now, bool will_send_again) {
  if (left_at < now - kBacklog || (doubted_at != kNever && !sends_again)) return;
  doubted_at = now;
  sends_again = will_send_again;
}

void Doubts::Publisher::trust() {
  doubted_at = kNever;
  imposed = false;
}

void Doubts::on_presence(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                         bool there) {
  Publisher& publisher =
      find_or_add(publishers_, id, [](const Publisher& one) { return one.left_at; });
  publisher.topic = topic;
  publisher.left_at = there ? kNever : std::min(publisher.left_at, now);
  if (reader > publisher.offer) {
    publisher.offer = reader;
    if (!publisher.imposed) publisher.trust();
  }
  if (!there) return;
  // It may have come, and spoken, during the loss.
  const bool reliable = publisher.offer != QosLevel::kBestEffort;
  if (now - kBacklog <= dropped_at_.at(reliable ? 1 : 0)) publisher.doubt(now, reliable);
  // A long pause makes every node seem to leave.
  if (publisher.sends_again && std::exchange(publisher.imposed, false)) set_->withdraw(key_of(id));
}

void Doubts::on_word(Instant now, const Origin& origin) {
  if (const auto known = publishers_.find(origin.publisher); known != publishers_.end()) {
    Publisher& speaker = known->second;
    const bool is_new = origin.number > speaker.number;
    speaker.number = std::max(speaker.number, origin.number);
    if (speaker.doubted_at != kNever && (!is_new || now - kBacklog <= speaker.doubted_at)) return;
    speaker.trust();
  }
  set_->withdraw(key_of(origin.publisher), origin.number);
}

void Doubts::on_drops(Instant now, bool reliable) {
  dropped_at_.at(reliable ? 1 : 0) = now;
  for (Publisher& publisher : publishers_ | std::views::values) {
    if ((publisher.offer != QosLevel::kBestEffort) == reliable) publisher.doubt(now, reliable);
  }
}

void Doubts::on_pause(Instant now, Duration pause) {
  for (Publisher& publisher : publishers_ | std::views::values) {
    // Its backlog must not pass for a word that came after an earlier loss.
    if (publisher.doubted_at != kNever) publisher.doubted_at = now;
    // Nodes give the bridge up 10 s after its last announcement, and then keep only what is
    // latched.
    if (pause > Attention::kCatchUp) publisher.doubt(now, publisher.offer == QosLevel::kLatched);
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
    if (lifted || (publisher.sends_again && !gone && doubted_for >= Attention::kCatchUp)) {
      publisher.trust();
    } else if ((gone || (!publisher.sends_again && doubted_for >= kNextWord)) &&
               !std::exchange(publisher.imposed, true)) {
      set_->impose(key_of(id),
                   {.serial = publisher.number,
                    .about = fmt::format("on {}, whose publisher {} after a loss", publisher.topic,
                                         gone ? "left" : "was silent")});
    }
  }
}

}  // namespace leash::ros
