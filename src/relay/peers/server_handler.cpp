#include "relay/peers/server_handler.h"

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "wire/stamp.h"
#include "wire/throttle.h"

namespace leash::relay {
namespace {

constexpr Duration kCallShowsHealthFor = 35s;  // Probes come more often.
constexpr float kLevelOfNoNeed = 1e9;
// In the mean, of all the servers whose slots are at work. So a small pool loses nothing in
// failover.
constexpr Duration kOffersApart = 2ms;

}  // namespace

void ServerHandler::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  parts_.pool.add(now, link, peer.name);
  parts_.pool.find(link)->pool = peer.pool;
  parts_.pool.find(link)->on_sent = [this, link](const Job& job, const wire::Request& request) {
    ServerLink& server = *parts_.pool.find(link);
    watch(server);
    if (parts_.overload.busy() || parts_.scheduler.airtime().line_mbit_s()) return;
    if (ServerLink* shadow = parts_.shadows.on_request(server, job, request)) watch(*shadow);
  };
}

bool ServerHandler::on_message(Instant now, ServerLink& server, wire::Envelope& message) {
  if (message.has_offer()) {
    on_offer(now, server, *message.mutable_offer());
    answer_offer(now, server, message.offer());
    return true;
  }
  if (message.has_receipt()) {
    server.courier.on_receipt(now, server.channel, message.receipt());
    return true;
  }
  if (message.has_order_news()) {
    parts_.marshal.on_news(now, server, message.order_news());
    return true;
  }
  if (!message.has_answer()) return false;
  wire::Answer& answer = *message.mutable_answer();
  // One receipt does for all the rows of a call. A busy relay sends none, and gets no repeats.
  if (answer.has_offer() && server.throttle == 0s) server.channel.acknowledge();
  parts_.shadows.on_answer(now, server, answer);
  if (server.is_shadow()) return true;
  if (answer.request() == 0) {
    answer.set_server(server.name);
    server.overhear(answer);
    if (answer.has_output() && is_cleared(server)) on_copy(now, message);
    return true;
  }
  const std::optional<Job> job = server.finish(now, answer);
  RobotLink* robot = job ? parts_.delivery.on_answer(now, server, *job, answer) : nullptr;
  if (answer.has_offer()) on_offer(now, server, *answer.mutable_offer());
  if (job && robot != nullptr) {
    parts_.scheduler.on_answer(now, *robot, *job, answer.outcome() == wire::Answer::REFUSED);
  }
  return true;
}

void ServerHandler::on_offer(Instant now, ServerLink& server, wire::Offer& offer) {
  parts_.marshal.on_offer(now, server, offer);
  // Its offers are still answered, or the server would give the link up before its list had come.
  const bool cleared = is_cleared(server);
  if (!cleared) {
    offer.clear_lent();
    offer.clear_free();
    offer.clear_spare();
    if (offer.has_credit()) offer.set_serving(false);
  }
  // Another cell's pinned robots have only these few slots, and need them between their frames.
  if (parts_.mesh.gathered(offer.model_version()) == 0U) offer.clear_spare();
  offer.set_path_us(wire::to_wire(
      parts_.overload.round_trip(now, Duration(offer.path_us()), from_seconds(server.path_s()))));
  if (!parts_.pool.on_offer(now, server, offer)) return;
  if (offer.wants_running()) parts_.running_wanted_until = now + kForgetPeerAfter;
  if (server.is_shadow())
    return parts_.shadows.on_offer(server, cleared ? offer.shadow_slots() : 0);
  if (offer.leaving()) parts_.mesh.on_server_draining(server.boots.boot());
  // A long queue takes each burst whole, so that nothing backs up here.
  const bool slow = Duration(offer.intake().spread_us()) > wire::SendWindow::kLongQueue;
  parts_.supply.on_offer(Duration(offer.detour_us()),
                         server.courier.backed_up() || (slow && !server.jobs().empty()));
  if (cleared && server.serving(now))
    parts_.fitness.on_server_heard(now, parts_.overload.throttle());
  while (const std::optional<Job> job = server.next_overdue(now)) {
    parts_.delivery.on_overdue(now, server, *job);
  }
  give_up(now, server, server.take_missing(now));
  parts_.scheduler.on_offer(now, server);
}

void ServerHandler::answer_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
  wire::Envelope message;
  wire::Need& need = *message.mutable_need();
  parts_.scheduler.describe(server, need);
  if (need.has_site()) parts_.mesh.add_rest_of_site(*need.mutable_site());
  if (!is_cleared(server)) {
    need.clear_site();
    if (need.has_ask()) need.mutable_ask()->Clear();
    need.set_level_with_one_more(kLevelOfNoNeed);
    need.set_level_with_one_less(kLevelOfNoNeed);
  }
  need.set_offer_sent_us(offer.sent_us());
  need.set_closed(parts_.fitness.draining());
  need.set_benched(offer.asks_verdict() && server.called() > now - kCallShowsHealthFor &&
                   health_of(now, server) >= ServerHealth::kSlow);
  server.throttle = parts_.overload.throttle_for(server.channel.link());
  need.set_throttle_ms(server.throttle / 1ms);
  server.offer_period = std::min(parts_.pool.lenders() * kOffersApart, wire::kLongestOfferPeriod);
  need.set_offer_period_ms(server.offer_period / 1ms);
  server.channel.send(message);
  parts_.mesh.serve_directory(now, offer.directory_digest(), server.directory_feed, server.channel);
}

void ServerHandler::on_copy(Instant now, wire::Envelope& message) {
  wire::Answer& copy = *message.mutable_answer();
  if (copy.copy_for() == parts_.options.name) return parts_.delivery.on_copy(now, copy);
  if (wire::Channel* relay = parts_.mesh.channel_to(copy.copy_for())) relay->send(message);
}

void ServerHandler::give_up_missed(Instant now) {
  for (ServerLink& server : parts_.pool.servers()) {
    if (server.is_missed(now)) give_up(now, server, {server.jobs().begin(), server.jobs().end()});
  }
}

void ServerHandler::give_up(Instant now, const ServerLink& server, const std::vector<Job>& jobs) {
  for (const Job& job : jobs) {
    if (RobotLink* robot = parts_.fleet.find(job.robot))
      parts_.scheduler.on_missing(now, *robot, server, job);
  }
}

void ServerHandler::watch(ServerLink& server) {
  const Instant at = server.next_timer();
  if (at == server.wake_at) return;
  wakes_.erase({std::exchange(server.wake_at, at), server.channel.link()});
  if (at != kNever) wakes_.emplace(at, server.channel.link());
}

void ServerHandler::on_timer(Instant now) {
  // A link may ask to be woken again at once. It then waits for the next turn of the loop.
  for (std::size_t left = wakes_.size(); left > 0 && next_timer() <= now; --left) {
    ServerLink* server = parts_.pool.find(wakes_.extract(wakes_.begin()).value().second);
    if (server == nullptr) continue;
    server->wake_at = kNever;
    const int had = server->free();
    server->on_timer(now);
    watch(*server);
    if (server->tier != nullptr) server->tier->file(*server);
    if (server->free() > had) parts_.scheduler.on_offer(now, *server);
  }
}

}  // namespace leash::relay
