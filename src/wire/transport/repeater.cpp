#include "wire/transport/repeater.h"

#include <algorithm>

namespace leash::wire {
namespace {

// A needless copy costs two small packets, and a late one a robot's speed. So a receipt gets less
// time than an echo does.
constexpr Duration kReceiptSlack = 5ms;
// A tick. A copy then arrives soon after a fade or a blink has ended.
constexpr Duration kBetweenCopies = 20ms;

}  // namespace

void Repeater::send(Instant now, Channel& channel, const Envelope& message, Instant useless,
                    bool twice) {
  std::erase_if(letters_, [&](const Letter& letter) { return now >= letter.useless; });
  const Instant again_at = round_trip_.is_known() ? now + round_trip_.mean() +
                                                        2 * round_trip_.deviation() + kReceiptSlack
                                                  : kNever;
  Letter& letter = letters_.emplace_back(Letter{message, useless, again_at});
  post(now, channel, letter);
  // A larger message has parity, and might be what fills a queue.
  if (message.ByteSizeLong() > kMaxWholeBytes) return letters_.pop_back();
  if (twice || channel.outbound_loss() > kLossWorthRepeating) post(now, channel, letter);
}

void Repeater::post(Instant now, Channel& channel, Letter& letter) {
  letter.copies.push_back({channel.next_sequence(), now});
  channel.send(letter.message);
}

void Repeater::on_receipt(Instant now, const Receipt& receipt) {
  std::erase_if(letters_, [&](const Letter& letter) {
    const auto copy = std::ranges::find(letter.copies, receipt.newest(), &Copy::sequence);
    if (copy != letter.copies.end()) round_trip_.add(now - copy->sent);
    return std::ranges::any_of(letter.copies,
                               [&](const Copy& one) { return names(receipt, one.sequence); });
  });
}

void Repeater::on_timer(Instant now, Channel& channel) {
  std::erase_if(letters_, [&](const Letter& letter) { return now >= letter.useless; });
  for (Letter& letter : letters_) {
    if (now < letter.again_at) continue;
    letter.again_at = now + kBetweenCopies;
    post(now, channel, letter);
  }
}

Instant Repeater::next_timer() const {
  Instant next = kNever;
  for (const Letter& letter : letters_) next = std::min(next, letter.again_at);
  return next;
}

}  // namespace leash::wire
