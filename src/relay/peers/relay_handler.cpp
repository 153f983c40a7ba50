#include "relay/peers/relay_handler.h"

namespace leash::relay {

bool RelayHandler::on_message(Instant now, LinkId link, wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kHello:
      parts_.replica.on_hello(now, link, message.hello());
      parts_.marshal.follow(now);
      parts_.mesh.on_hello(now, link, message.hello(), compare_hearing(now, message.hello()));
      return true;
    case wire::Envelope::kOrderNews:
      parts_.replica.on_peer_news(now, link, message.order_news());
      parts_.marshal.follow(now);
      return true;
    case wire::Envelope::kReceipt:
      parts_.mesh.courier(link).on_receipt(now, *parts_.mesh.channel(link), message.receipt());
      return true;
    case wire::Envelope::kDirectory:
      parts_.mesh.on_directory(message.directory());
      return true;
    case wire::Envelope::kAnswer:
      if (message.answer().server().size() > wire::kMaxNameBytes) return false;
      parts_.delivery.on_copy(now, *message.mutable_answer());
      return true;
    default:
      return false;
  }
}

int RelayHandler::compare_hearing(Instant now, const wire::Hello& hello) {
  if (!hello.census().leaving())
    parts_.fitness.on_peer_heard(now, hello.heard_slots(), hello.census().slots());
  if (hello.missed_for_us() == 0) return 0;
  parts_.pool.silence.hail_all(now);
  return parts_.pool.silence.slots_heard_since(now, now - Duration(hello.missed_for_us()));
}

bool RelayHandler::on_hubs_message(Instant now, LinkId link, const wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kHello:
      parts_.hubs.on_hello(now, link, message.hello());
      return true;
    case wire::Envelope::kOrderNews:
      if (!parts_.voting.on_news(now, link, message.order_news())) return false;
      parts_.marshal.follow(now);
      return true;
    case wire::Envelope::kReceipt:
      parts_.hubs.courier(link).on_receipt(now, *parts_.hubs.channel(link), message.receipt());
      return true;
    case wire::Envelope::kDirectory:
      parts_.hubs.on_directory(message.directory());
      return true;
    default:
      return false;
  }
}

}  // namespace leash::relay
