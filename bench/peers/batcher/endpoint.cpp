#include "endpoint.h"

#include <algorithm>
#include <utility>

#include "plain_bytes.h"

namespace leash::peers {
namespace {

constexpr Duration kHealthCheckPeriod = 1s;  // Of an idle connection.
constexpr Duration kRedialAfter = 1500ms;    // Longer than a slow roam.
constexpr Duration kReplyIsOfUseFor = 400ms;

}  // namespace

std::optional<Duration> Setup::delay_to(lab::NodeIndex other) const {
  const std::size_t here = scenario.nodes[node].place;
  const std::size_t there = scenario.nodes[other].place;
  if (here == there) return 0s;
  const auto& paths = scenario.places[here].paths;
  return paths.contains(there) ? std::optional(paths.at(there).delay) : std::nullopt;
}

void Endpoint::add_backend(lab::NodeIndex node) { redial(backends_.emplace_back(Backend{node})); }

void Endpoint::redial(Backend& backend) {
  setup_.network.close(backend.link);
  forget(backend.link);
  backend.link = setup_.network.dial(setup_.scenario.nodes[backend.node].name);
  backend.leaving = false;
}

void Endpoint::forget(LinkId link) {
  if (const auto old = links_.extract(link)) timers_.erase({old.mapped().due, link});
}

const Connection* Endpoint::connection(LinkId link) const {
  const auto found = links_.find(link);
  return found == links_.end() ? nullptr : &found->second.connection;
}

void Endpoint::follow_timer(LinkId id, Link& link) {
  const Instant due = link.connection.next_timer();
  if (due == link.due) return;
  timers_.erase({std::exchange(link.due, due), id});
  if (due != kNever) timers_.emplace(due, id);
}

void Endpoint::send(Instant now, LinkId link, const Call& call, Instant useless_at) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  std::string bytes;
  put(call.header, bytes);
  bytes += call.body;
  found->second.connection.send(now, std::move(bytes), useless_at);
  follow_timer(link, found->second);
}

void Endpoint::reply(Instant now, LinkId link, const Call& call) {
  send(now, link, call, now + kReplyIsOfUseFor);
}

void Endpoint::on_link_up(Instant now, LinkId link, const wire::Identity& /*peer*/) {
  links_.emplace(link, Link{{now, setup_.network, link, window_bytes_}});
  settle(now);
}

void Endpoint::on_link_down(Instant /*now*/, LinkId link) { forget(link); }

void Endpoint::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  const char tag = datagram.front();
  if (tag == Connection::kReset || tag == Connection::kLeaving) {
    const auto backend = std::ranges::find(backends_, link, &Backend::link);
    if (backend == backends_.end()) return;
    backend->leaving = true;
    if (tag == Connection::kReset) redial(*backend);
    return settle(now);
  }
  const std::optional<std::string> message = found->second.connection.receive(now, datagram);
  follow_timer(link, found->second);
  if (message) {
    std::string_view bytes = *message;
    const auto header = take<Call::Header>(bytes);
    on_call(now, link, {header, std::string(bytes)});
  }
  if (message || tag == Connection::kAck) settle(now);
}

void Endpoint::on_timer(Instant now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const LinkId id = timers_.begin()->second;
    links_.at(id).connection.on_timer(now);
    follow_timer(id, links_.at(id));
  }
  settle(now);
}

Instant Endpoint::next_timer() const {
  if (unsettled_) return Instant::min();
  Instant next = std::min(next_work(), timers_.empty() ? kNever : timers_.begin()->first);
  for (const Backend& backend : backends_) {
    const Connection* link = connection(backend.link);
    if (link == nullptr) continue;
    const Duration patience = backend.well ? std::min(down_after_, kRedialAfter) : kRedialAfter;
    next = std::min(next, link->silent_since() == kNever ? link->last_sent() + kHealthCheckPeriod
                                                         : link->silent_since() + patience);
  }
  return next;
}

void Endpoint::check(Instant now, Backend& backend) {
  const auto found = links_.find(backend.link);
  bool well = false;
  if (found != links_.end()) {
    Connection& link = found->second.connection;
    if (link.silent_since() <= now - kRedialAfter) {
      redial(backend);
    } else {
      if (link.last_sent() <= now - kHealthCheckPeriod) link.ping(now);
      follow_timer(backend.link, found->second);
      well = link.silent_since() > now - down_after_;
    }
  }
  if (std::exchange(backend.well, well) && !well) on_backend_down(now, backend);
}

void Endpoint::settle(Instant now) {
  unsettled_ = false;
  for (Backend& backend : backends_) check(now, backend);
  work(now);
  if (draining_ && !owes_replies()) reset_connections();
}

void Endpoint::drain() {
  draining_ = unsettled_ = true;
  tell_all(Connection::kLeaving);
}

void Endpoint::reset_connections() {
  tell_all(Connection::kReset);
  links_.clear();
  timers_.clear();
}

void Endpoint::tell_all(Connection::Tag tag) {
  for (const auto& [id, link] : links_) setup_.network.send(id, std::string(1, tag));
}

}  // namespace leash::peers
