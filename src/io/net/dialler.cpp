#include "io/net/dialler.h"

#include <algorithm>
#include <utility>

namespace leash::io {
namespace {

constexpr int kSilencesForAPort = 3;
constexpr int kSilencesToReport = 8;
constexpr int kRefusalsToReport = 5;
constexpr std::size_t kMaxRememberedTargets = 1024;
constexpr Duration kAddressesLast = 5s;

bool is_customer(const wire::Identity& node) {
  return node.role == wire::Role::kRobot && !node.site.empty();
}

}  // namespace

void Dialler::dial(LinkId link, const std::string& site, const std::string& address,
                   std::size_t interface) {
  Dial& dial = dials_.try_emplace(link, endpoint_.loop, address, [this, link] { try_again(link); })
                   .first->second;
  const std::span<const std::string> names = endpoint_.socket.interfaces();
  dial.site = site;
  dial.interface = interface;
  dial.way = names.empty() ? address : fmt::format("{} by {}", address, names[interface]);
  if (site == wire::kEstate) dial.way += ", as a hub";
  if (const auto failures = failures_.find(dial.way);
      failures != failures_.end() && endpoint_.now() < failures->second.rests_until) {
    return dial.retry.set(failures->second.rests_until);
  }
  try_again(link);
}

void Dialler::forget(LinkId link) {
  const auto dial = dials_.find(link);
  if (dial == dials_.end()) return;
  rest_after(dial->second);
  release_address(dial->second);
  dials_.erase(dial);
  std::erase_if(next_in_line_, [&](const auto& entry) { return entry.second == link; });
}

bool Dialler::is_answering(LinkId link) const {
  const auto found = dials_.find(link);
  if (found == dials_.end()) return false;
  const Dial& dial = found->second;
  return dial.dtls && dial.awaited != PacketKind::kCookie &&
         endpoint_.now() < dial.sent + 2 * dial.slowest_reply;
}

void Dialler::try_again(LinkId link) {
  Dial& dial = dials_.at(link);
  if (dial.dtls) note_failure(dial);
  release_address(dial);
  std::vector<Address> addresses = endpoint_.look_up(dial.target, kAddressesLast);
  if (addresses.empty()) return dial.retry.set(endpoint_.now() + kLeastPatience);
  std::sort(addresses.begin(), addresses.end());  // A name server may give a new order each time.
  const std::size_t own = addresses.size();
  if (relays_met_.contains(dial.target)) {
    std::ranges::copy(endpoint_.names.twins_of(addresses.front()), std::back_inserter(addresses));
  }
  const std::size_t turn = dial.attempts++ % addresses.size();
  dial.at_twin = turn >= own;
  if (turn == 0) dial.patience.lengthen();
  dial.retry.set(endpoint_.now() + dial.wait());
  Address& address = addresses[turn];
  address.outlet = choose_outlet(dial);
  if (!take_address(address, link)) return;
  const NodeKey key = next_key(dial);
  std::string hello;
  dial.address = address;
  // In a swamped radio cell only a marked attempt ends in time, and some networks drop all marked.
  dial.expedited = (dial.attempts - 1) / addresses.size() % 2 == 1;
  while (hello.empty() || is_expedited(hello_nonce(hello)) != dial.expedited) {
    hello.clear();
    dial.dtls = Dtls::dial(key, hello);
  }
  dial.awaited = PacketKind::kCookie;
  dial.sent = endpoint_.now();
  endpoint_.send(address.expedited_if(dial.expedited), hello);
}

std::optional<std::pair<LinkId, Session>> Dialler::on_reply(const Address& from, PacketKind kind,
                                                            std::string_view reply) {
  const auto link = by_address_.find(from);
  if (link != by_address_.end()) {
    Dial& slow = dials_.at(link->second);
    slow.replies_are_late |= slow.patience.is_longest() && slow.awaited != kind;
  }
  if (link == by_address_.end() || dials_.at(link->second).awaited != kind) {
    ++endpoint_.stats.refused_packets;
    return {};
  }
  Dial& dial = dials_.at(link->second);
  std::string answer;
  if (dial.dtls->take_reply(reply, answer)) {
    if (!is_intended_relay(dial)) {
      release_address(dial);
      return {};
    }
    dial.awaited = PacketKind::kOther;
    dial.retry.cancel();
    failures_.erase(dial.way);
    const Claim claim = dial.dtls->claim();
    if (reached_.size() == kMaxRememberedTargets) reached_.clear();
    if (is_customer(claim.identity)) reached_.insert(dial.way);
    wire::Identity relay{.name = dial.dtls->relay_name(),
                         .role = wire::Role::kRelay,
                         .site = claim.identity.site.empty() ? "" : wire::kEstate};
    // Not `from`: this machine's own address may change, so the kernel picks it for each packet.
    const Address address{.ip = from.ip, .port = from.port, .outlet = from.outlet};
    std::pair done{link->second, Session{std::move(dial.dtls), address, std::move(relay), claim,
                                         dial.site, std::move(dial.outlet)}};
    release_address(dial);
    return done;
  }
  if (answer.empty() || kind == PacketKind::kWelcome) return {};
  dial.awaited = kind == PacketKind::kCookie ? PacketKind::kGreeting : PacketKind::kWelcome;
  dial.retry.set(endpoint_.now() + dial.wait());
  dial.slowest_reply = std::max(dial.slowest_reply, endpoint_.now() - dial.sent);
  dial.sent = endpoint_.now();
  endpoint_.send(from.expedited_if(dial.expedited), answer);
  return {};
}

bool Dialler::is_intended_relay(const Dial& dial) {
  if (dial.at_twin) return relays_met_[dial.target] == dial.dtls->relay_name();
  if (relays_met_.size() >= kMaxRememberedTargets) relays_met_.clear();
  if (endpoint_.socket.interfaces().size() > 1) relays_met_[dial.target] = dial.dtls->relay_name();
  return true;
}

// A translation of addresses lasts while its flow has packets, even if it leads to a relay that has
// gone. A new port gets a new one. The usual port keeps its turns, since a firewall may pass no
// other.
Outlet Dialler::choose_outlet(Dial& dial) {
  const auto failures = failures_.find(dial.way);
  if (failures == failures_.end() || failures->second.silent / kSilencesForAPort % 2 == 0) {
    dial.outlet.reset();
  } else if (!dial.outlet) {
    dial.outlet = endpoint_.socket.new_outlet(dial.interface);
  }
  return dial.outlet ? *dial.outlet : dial.interface;
}

// A relay that refuses a key just says no more, so a refusal shows only as silence at one step.
void Dialler::note_failure(const Dial& dial) {
  if (failures_.size() == kMaxRememberedTargets) failures_.clear();
  Failures& failures = failures_[dial.way];
  if (dial.awaited != PacketKind::kWelcome) {
    if (++failures.silent < kSilencesToReport) return;
    return endpoint_.warnings.say(
        endpoint_.now(),
        fmt::format("no relay answers at {}. Check that it runs, and that {}", dial.way,
                    endpoint_.socket.interfaces().empty()
                        ? "UDP can reach that port"
                        : "the interface is up, has its own route to that UDP port, and has no "
                          "strict rp_filter"));
  }
  failures.silent = 0;
  if (++failures.unwelcome < kRefusalsToReport) return;
  ++endpoint_.stats.unwelcome;
  endpoint_.warnings.say(
      endpoint_.now(),
      fmt::format("relay {} at {} answers, but does not accept the key of {}: it is wrong, revoked "
                  "or from another keyring. The relay's log says which",
                  dial.dtls->relay_name(), dial.target, dial.dtls->claim().identity.name));
}

// Every robot that boots dials the same few hubs. If all dialled again at once, their hellos would
// keep everyone from those hubs for good (journal/estate-on-machines.md). The rest comes between
// dials, since a long path or a second address is reached only by a dial's later attempts.
void Dialler::rest_after(const Dial& dial) {
  if (!dial.dtls || !is_customer(dial.dtls->claim().identity) || reached_.contains(dial.way))
    return;
  const auto failures = failures_.find(dial.way);
  if (failures == failures_.end() || failures->second.silent == 0) return;
  const Duration rest = failures->second.rest.lengthen();
  failures->second.rests_until = endpoint_.now() + rest - rest * random_secret().front() / 512;
}

// Dials take turns, or one site could keep a server from another by listing that one's address.
bool Dialler::take_address(const Address& address, LinkId link) {
  std::erase_if(next_in_line_,
                [&](const auto& entry) { return entry.second == link && entry.first != address; });
  if (next_in_line_.try_emplace(address, link).first->second != link) return false;
  return by_address_.emplace(address, link).second && next_in_line_.erase(address) > 0;
}

void Dialler::release_address(Dial& dial) {
  if (dial.address) by_address_.erase(*dial.address);
  dial.address.reset();
  dial.dtls.reset();
}

// While a secret is being replaced, two relays may have only one in common, so each gets a turn.
NodeKey Dialler::next_key(const Dial& dial) {
  const RelayKeys* relay = endpoint_.relay_keys();
  if (relay == nullptr) return endpoint_.own_key().at(dial.site);
  const auto failures = failures_.find(dial.way);
  const std::size_t refusals = failures == failures_.end() ? 0 : failures->second.unwelcome;
  const Keyring& keyring = endpoint_.keyring_for(dial.site);
  const std::vector<Secret>& secrets = keyring.secrets;
  return derive_key(secrets[secrets.size() - 1 - refusals % secrets.size()],
                    {.name = relay->name,
                     .role = wire::Role::kRelay,
                     .site = keyring.is_estate() ? wire::kEstate : ""});
}

}  // namespace leash::io
