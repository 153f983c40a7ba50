#include "wire/routes/bundles.h"

#include <algorithm>
#include <utility>

#include "wire/routes/bundle.h"

namespace leash::wire {
namespace {

auto* bundle_in(const auto& bundles, LinkId link) {
  const auto found = bundles.find(link);
  return found == bundles.end() ? nullptr : found->second.get();
}

}  // namespace

Bundles::Bundles(Sessions& sessions) : sessions_(sessions) {}
Bundles::~Bundles() = default;

LinkId Bundles::dial(const std::string& site, const std::string& address) {
  auto bundle = std::make_unique<DialledBundle>(sessions_, site, address);
  const LinkId link = bundle->sessions().front();
  dialled_.emplace(link, std::move(bundle));
  return link;
}

void Bundles::close(LinkId link) {
  for (const LinkId session : sessions_of(link)) {
    sessions_.close_session(session);
    joined_.erase(session);
  }
  dialled_.erase(link);
  accepted_.erase(link);
}

void Bundles::send(LinkId link, std::string_view bytes) {
  if (DialledBundle* bundle = bundle_in(dialled_, link)) return bundle->send(bytes);
  if (const AcceptedBundle* bundle = bundle_in(accepted_, link)) return bundle->send(bytes);
  sessions_.send_in(link, bytes, Mark::kIfSmall);
}

InterfaceUse Bundles::interface_use(LinkId link) const {
  if (const DialledBundle* bundle = bundle_in(dialled_, link)) return bundle->interface_use();
  const AcceptedBundle* bundle = bundle_in(accepted_, link);
  return bundle != nullptr ? bundle->interface_use() : InterfaceUse{};
}

std::optional<LinkId> Bundles::on_dialled(LinkId session, const std::string& relay,
                                          bool takes_probes) {
  const LinkId link = link_of(session);
  if (!dialled_.at(link)->on_dialled(session, relay, takes_probes)) return {};
  return link;
}

bool Bundles::asks_to_join(std::string_view datagram) {
  const std::optional<Probe> probe = read_probe(datagram);
  return probe && probe->joins();
}

bool Bundles::join(LinkId session, LinkId link, std::string_view datagram) {
  const std::optional<Probe> probe = read_probe(datagram);
  AcceptedBundle* bundle = bundle_in(accepted_, link);
  if (!probe || bundle == nullptr || !bundle->admits(*probe)) return false;
  // The link's first session stays open, though unused, since the link goes by its id.
  if (const LinkId old = bundle->join(session, probe->interface()); joined_.erase(old) > 0) {
    sessions_.close_session(old);
  }
  joined_.emplace(session, link);
  return true;
}

std::optional<LinkId> Bundles::on_datagram(Instant now, LinkId session, std::string_view datagram) {
  const LinkId link = link_of(session);
  if (datagram.starts_with(kProbeTag)) {
    on_probe(now, session, link, datagram);
    return {};
  }
  if (DialledBundle* dialled = bundle_in(dialled_, link)) {
    if (!dialled->on_datagram(now, session, datagram)) return {};
  } else if (AcceptedBundle* accepted = bundle_in(accepted_, link)) {
    if (!accepted->on_datagram(now, session, datagram)) return {};
  }
  return link;
}

void Bundles::on_probe(Instant now, LinkId session, LinkId link, std::string_view datagram) {
  const std::optional<Probe> probe = read_probe(datagram);
  if (!probe) return;
  if (DialledBundle* dialled = bundle_in(dialled_, link)) {
    return dialled->on_probe(now, session, *probe);
  }
  if (!accepted_.contains(link)) {
    if (probe->bundle() == 0 && !probe->unmark()) return Route{session}.send(sessions_, *probe);
    accepted_.emplace(link, std::make_unique<AcceptedBundle>(sessions_, link, *probe));
  }
  accepted_.at(link)->on_probe(session, *probe);
}

void Bundles::on_timer(Instant now) {
  for (const auto& [link, bundle] : dialled_) bundle->on_timer(now);
}

LinkId Bundles::link_of(LinkId session) const {
  if (const auto joined = joined_.find(session); joined != joined_.end()) return joined->second;
  if (sessions_.interfaces() == 1) return session;
  // Only robots have several, and they have few links.
  const auto found =
      std::ranges::find_if(dialled_, [&](const auto& link) { return link.second->has(session); });
  return found != dialled_.end() ? found->first : session;
}

std::vector<LinkId> Bundles::sessions_of(LinkId link) const {
  if (const DialledBundle* bundle = bundle_in(dialled_, link)) return bundle->sessions();
  std::vector<LinkId> sessions;
  if (const AcceptedBundle* bundle = bundle_in(accepted_, link)) sessions = bundle->sessions();
  if (std::ranges::count(sessions, link) == 0) sessions.push_back(link);
  return sessions;
}

}  // namespace leash::wire
