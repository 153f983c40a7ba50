#include "io/dialler.h"

#include <algorithm>
#include <utility>

namespace leash::io {
namespace {

// How long an attempt waits for each reply. It doubles once each address has been tried.
constexpr Duration kLeastPatience = 150ms;
constexpr Duration kMostPatience = 1s;
constexpr int kSilencesToReport = 8;
constexpr int kRefusalsToReport = 5;
constexpr std::size_t kMaxRememberedTargets = 1024;
constexpr std::size_t kMaxDeadAddresses = 64;

}  // namespace

void Dialler::dial(LinkId link, const std::string& address) {
  dials_.try_emplace(link, endpoint_.loop, address, [this, link] { try_again(link); });
  try_again(link);
}

void Dialler::forget(LinkId link) {
  const auto dial = dials_.find(link);
  if (dial == dials_.end()) return;
  release_address(dial->second);
  dials_.erase(dial);
}

void Dialler::try_again(LinkId link) {
  Dial& dial = dials_.at(link);
  if (dial.dtls) note_failure(dial);
  release_address(dial);
  if (const Result<Address> numeric = parse_address(dial.target))
    return begin(link, std::vector{*numeric});
  dial.lookup.emplace(endpoint_.loop, dial.target,
                      [this, link](const auto& found) { begin(link, found); });
}

void Dialler::begin(LinkId link, const Result<std::vector<Address>>& addresses) {
  Dial& dial = dials_.at(link);
  if (dial.attempts++ % (addresses ? addresses->size() : 1) == 0) {
    dial.patience = std::clamp(dial.patience * 2, kLeastPatience, kMostPatience);
  }
  dial.retry.set(endpoint_.now() + dial.patience);
  if (!addresses) return endpoint_.warnings.say(endpoint_.now(), addresses.error().message);
  const Address address = pick(dial.target, *addresses);
  if (!by_address_.emplace(address, link).second) return;
  const NodeKey key = next_key(dial.target);
  std::string hello;
  dial.address = address;
  dial.claim = key.claim;
  dial.dtls = Dtls::dial(key, hello);
  dial.awaited = PacketKind::kCookie;
  endpoint_.send(address, hello);
}

// By address and not by place, since a name server may give them in a new order each time.
Address Dialler::pick(const std::string& target, const std::vector<Address>& addresses) {
  const auto failures = failures_.find(target);
  if (failures == failures_.end()) return addresses.front();
  std::vector<Address>& dead = failures->second.dead;
  for (const Address& address : addresses) {
    if (std::ranges::find(dead, address) == dead.end()) return address;
  }
  dead.clear();
  return addresses.front();
}

std::optional<std::pair<LinkId, Session>> Dialler::on_reply(const Address& from, PacketKind kind,
                                                            std::string_view reply) {
  const auto link = by_address_.find(from);
  if (link == by_address_.end() || dials_.at(link->second).awaited != kind) {
    ++endpoint_.stats.refused_packets;
    return {};
  }
  Dial& dial = dials_.at(link->second);
  std::string answer;
  if (dial.dtls->take_reply(reply, answer)) {
    dial.awaited = PacketKind::kOther;
    dial.retry.cancel();
    failures_.erase(dial.target);
    wire::Identity relay{.name = dial.dtls->relay_name(), .role = wire::Role::kRelay};
    // Not `from`: this machine's own address may change, so the kernel picks it for each packet.
    const Address address{.ip = from.ip, .port = from.port};
    return {{link->second, Session{std::move(dial.dtls), address, std::move(relay), dial.claim}}};
  }
  if (answer.empty() || kind == PacketKind::kWelcome) return {};
  dial.awaited = kind == PacketKind::kCookie ? PacketKind::kGreeting : PacketKind::kWelcome;
  dial.retry.set(endpoint_.now() + dial.patience);
  endpoint_.send(from, answer);
  return {};
}

// A relay that refuses a key just says no more, so a refusal shows only as silence at one step.
void Dialler::note_failure(const Dial& dial) {
  if (failures_.size() == kMaxRememberedTargets) failures_.clear();
  Failures& failures = failures_[dial.target];
  if (dial.awaited == PacketKind::kCookie && dial.address) {
    if (failures.dead.size() == kMaxDeadAddresses) failures.dead.clear();
    failures.dead.push_back(*dial.address);
  }
  if (dial.awaited != PacketKind::kWelcome) {
    if (++failures.silent < kSilencesToReport) return;
    return endpoint_.warnings.say(
        endpoint_.now(),
        fmt::format("no relay answers at {}. Check that it runs, and that UDP can reach that port",
                    dial.target));
  }
  failures.silent = 0;
  if (++failures.unwelcome < kRefusalsToReport) return;
  endpoint_.warnings.say(
      endpoint_.now(),
      fmt::format("relay {} at {} answers, but does not accept the key of {}: it is wrong, revoked "
                  "or from another keyring. The relay's log says which",
                  dial.dtls->relay_name(), dial.target, dial.claim.identity.name));
}

void Dialler::release_address(Dial& dial) {
  if (dial.address) by_address_.erase(*dial.address);
  dial.address.reset();
  dial.dtls.reset();
}

// While a secret is being replaced, two relays may have only one in common, so each gets a turn.
NodeKey Dialler::next_key(const std::string& target) {
  const RelayKeys* relay = endpoint_.relay_keys();
  if (relay == nullptr) return std::get<NodeKey>(endpoint_.credentials);
  const auto failures = failures_.find(target);
  const std::size_t refusals = failures == failures_.end() ? 0 : failures->second.unwelcome;
  const std::vector<Secret>& secrets = relay->keyring.secrets;
  return derive_key(secrets[secrets.size() - 1 - refusals % secrets.size()],
                    {.name = relay->name, .role = wire::Role::kRelay});
}

}  // namespace leash::io
