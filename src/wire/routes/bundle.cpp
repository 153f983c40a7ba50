#include "wire/routes/bundle.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "wire/stamp.h"
#include "wire/transport/datagram.h"

namespace leash::wire {
namespace {

// A route that has been silent for this long while another was heard is dialled anew. Its relay may
// have forgotten the session, or a translation of its address have gone stale.
constexpr Duration kRedialAfter = 5s;

bool is_first_copy(Arrivals& arrivals, Sequence sequence) {
  return arrivals.note(sequence) != Arrivals::Order::kRepeatedOrForgotten;
}

// Nothing unless they are pieces or parts.
std::optional<Probe::Load> load_in(std::string_view bytes) {
  const std::optional<Header> header = read_header(bytes.substr(0, kMaxDatagramBytes));
  if (!header || !header->piece) return {};
  const Layout& layout = header->piece->layout;
  Probe::Load load;
  load.set_first(header->sequence);
  load.set_count((bytes.size() + kMaxDatagramBytes - 1) / kMaxDatagramBytes);
  // The Courier sends lost parts again, so a few of those are no failure of the route.
  load.set_needed(layout.in_parts ? (load.count() + 1) / 2 : layout.data_pieces());
  load.set_opens(header->piece->index == 0);
  return load;
}

std::vector<LinkId> sessions_in(const auto& legs) {
  std::vector<LinkId> sessions;
  for (const Route& leg : legs) {
    if (leg.session != LinkId{}) sessions.push_back(leg.session);
  }
  return sessions;
}

}  // namespace

DialledBundle::DialledBundle(Sessions& sessions, std::string site, std::string address)
    : sessions_(sessions),
      site_(std::move(site)),
      address_(std::move(address)),
      legs_(sessions.interfaces()),
      choice_(legs_.size()) {
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    legs_[index].session = sessions_.dial_session(site_, address_, index);
  }
}

bool DialledBundle::on_dialled(LinkId session, const std::string& relay, bool takes_probes) {
  const Instant now = sessions_.now();
  const std::size_t index = index_of(session);
  legs_[index].heard = now;
  if (!relay_.empty()) {
    legs_[index].astray = relay != relay_;
    probe(now, index);
    return false;
  }
  relay_ = relay;
  came_up_ = now;
  takes_probes_ = takes_probes;
  legs_[index].joins = false;
  choice_.set_usable(index, true);
  // It need only differ from those of this node's other links, in this run and earlier ones.
  if (has_several()) token_ = stable_hash(address_, to_wire(now)) | 1;
  return true;
}

void DialledBundle::send(std::string_view bytes) {
  const Instant now = sessions_.now();
  // Not before the node uses the link, since a link's first datagram replaces its forerunner.
  if (takes_probes_) tend(now);
  if (has_several() && bytes.size() >= kMaxDatagramBytes && load_in(bytes)) {
    return send_load(now, bytes);
  }
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    if (choice_.is_usable(index)) legs_[index].send(sessions_, bytes);
  }
}

bool DialledBundle::on_datagram(Instant now, LinkId session, std::string_view datagram) {
  if (!has_several()) return true;
  const std::size_t index = index_of(session);
  legs_[index].heard = heard_ = now;
  choice_.on_heard(now, index);
  const std::optional<Header> header = read_header(datagram);
  return !header || is_first_copy(arrivals_, header->sequence);
}

void DialledBundle::on_probe(Instant now, LinkId session, const Probe& answer) {
  const std::size_t index = index_of(session);
  if (answer.has_load()) {
    const Probe::Load& load = answer.load();
    std::optional<std::size_t> bytes;
    if (load.opens() && load.count() > 0) bytes = load.count() * kMaxDatagramBytes;
    choice_.on_delivered(now, index, to_instant(answer.sent_us()), bytes);
    return sessions_.wake_by(choice_.next_timer());
  }
  legs_[index].trial.on_answer(legs_[index], answer);
  if (!choice_.is_usable(index)) choice_.set_usable(index, true);
  relay_has_token_ = true;
  for (std::size_t other = 0; other < legs_.size(); ++other) {
    if (!legs_[other].trial.has_begun()) probe(now, other);
  }
}

void DialledBundle::on_timer(Instant now) {
  if (choice_.on_timer(now)) send_timed(now, choice_.chosen());
  sessions_.wake_by(choice_.next_timer());
}

std::vector<LinkId> DialledBundle::sessions() const { return sessions_in(legs_); }

InterfaceUse DialledBundle::interface_use() const {
  InterfaceUse use{.frames = choice_.chosen()};
  for (std::size_t index = 0; heard_ > came_up_ + kRedialAfter && index < legs_.size(); ++index) {
    if (!choice_.is_usable(index)) use.silent |= 1U << index;
  }
  return use;
}

std::size_t DialledBundle::index_of(LinkId session) const {
  return std::ranges::find(legs_, session, &Leg::session) - legs_.begin();
}

void DialledBundle::tend(Instant now) {
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    Leg& leg = legs_[index];
    if (leg.heard != kNever && leg.heard + kRedialAfter < heard_) {
      sessions_.close_session(leg.session);
      leg = {{sessions_.dial_session(site_, address_, index)}};
      choice_.set_usable(index, false);
    }
    probe(now, index);
  }
}

void DialledBundle::probe(Instant now, std::size_t index) {
  Leg& leg = legs_[index];
  if (leg.heard == kNever || leg.astray || (leg.joins && !relay_has_token_)) return;
  if (!leg.trial.is_due(now, leg)) return;
  Probe probe;
  probe.set_bundle(token_);
  probe.set_interface(index);
  probe.set_joins(leg.joins);
  leg.trial.send(now, sessions_, leg, std::move(probe));
}

void DialledBundle::send_load(Instant now, std::string_view bytes) {
  const bool opens = load_in(bytes)->opens();
  if (opens) choice_.begin_message(bytes.size());
  const std::size_t chosen = choice_.chosen();
  if (!opens && choice_.is_awaited(chosen)) return legs_[chosen].send(sessions_, bytes);
  load_ = bytes;
  send_timed(now, chosen);
  for (std::size_t index = 0; opens && index < legs_.size(); ++index) {
    if (choice_.wants_copy(now, index)) send_timed(now, index);
  }
}

void DialledBundle::send_timed(Instant now, std::size_t index) {
  Probe probe;
  probe.set_sent_us(to_wire(now));
  *probe.mutable_load() = *load_in(load_);
  legs_[index].send(sessions_, load_);
  legs_[index].send(sessions_, probe);
  choice_.on_sent(now, index);
  sessions_.wake_by(choice_.next_timer());
}

AcceptedBundle::AcceptedBundle(Sessions& sessions, LinkId link, const Probe& first)
    : sessions_(sessions), token_(first.bundle()) {
  join(link, first.interface());
}

LinkId AcceptedBundle::join(LinkId session, std::size_t interface) {
  if (interface >= legs_.size()) legs_.resize(interface + 1);
  return std::exchange(legs_[interface], {{session}, sessions_.now()}).session;
}

void AcceptedBundle::send(std::string_view bytes) const {
  for (const Leg& leg : legs_) leg.send(sessions_, bytes);
}

bool AcceptedBundle::on_datagram(Instant now, LinkId session, std::string_view datagram) {
  const std::optional<Header> header = token_ != 0 ? read_header(datagram) : std::nullopt;
  if (!header) return true;
  const auto leg = std::ranges::find(legs_, session, &Leg::session);
  if (leg != legs_.end()) leg->heard = heard_ = now;
  if (leg != legs_.end() && is_first_copy(leg->arrivals, header->sequence) && leg->lacking > 0) {
    const Probe::Load& load = leg->awaited.load();
    if (header->sequence - load.first() < load.count() && --leg->lacking == 0) {
      leg->send(sessions_, leg->awaited);
    }
  }
  return is_first_copy(arrivals_, header->sequence);
}

void AcceptedBundle::on_probe(LinkId session, const Probe& probe) {
  const auto leg = std::ranges::find(legs_, session, &Leg::session);
  if (leg == legs_.end()) return;
  if (!probe.has_load()) {
    leg->unmarked = probe.unmark();
    return leg->send(sessions_, probe);
  }
  const Probe::Load& load = probe.load();
  leg->awaited = probe;
  leg->lacking = load.needed();
  for (Sequence i = 0; i < std::min(load.count(), Arrivals::kWindow) && leg->lacking > 0; ++i) {
    if (leg->arrivals.has(load.first() + i)) --leg->lacking;
  }
  if (leg->lacking == 0) leg->send(sessions_, probe);
}

std::vector<LinkId> AcceptedBundle::sessions() const { return sessions_in(legs_); }

InterfaceUse AcceptedBundle::interface_use() const {
  InterfaceUse use;
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    if (legs_[index].heard < heard_ - kRedialAfter) use.silent |= 1U << index;
  }
  return use;
}

}  // namespace leash::wire
