#include "io/net/acceptor.h"

#include <openssl/crypto.h>

#include <utility>

#include "io/net/socket_address.h"

namespace leash::io {
namespace {

constexpr Duration kHandshakeLife = 3s;
constexpr Duration kCookieLife = 600s;
constexpr std::size_t kCookieBytes = 16;
// A handshake has two. A whole fleet may be behind one address, and dial at the same instant.
constexpr Rate kHellosFromOneHost{.interval = 250us, .burst = 8000};
// From all hosts together, so that no flood takes much of the relay's time. A cookie costs about
// 10 us, and a greeting and its proof 200 (journal/forward-secrecy.md).
constexpr Rate kCookies{.interval = 100us, .burst = 16'000};
constexpr Rate kGreetings{.interval = 2ms, .burst = 8000};
// The last quarter of each is kept for hosts that ask for no more than a site of 500 robots does,
// and that have been greeted only a few times since they last proved a key.
constexpr Rate kModestHellos{.interval = 100ms, .burst = 1000};
constexpr Rate kModestGreetings{.interval = 10s, .burst = 32};
// So many handshakes of one node are free once it has proved its key, or a fleet that starts
// together would be taken for a flood.
constexpr Rate kFreeGreetings{.interval = 10s, .burst = 4};

constexpr Rate for_host(Rate all, bool is_modest) {
  if (!is_modest) all.burst -= all.burst / 4;
  return all;
}

std::string why_it_failed(const Address& from, const std::optional<Claim>& claim,
                          const std::string& refusal) {
  if (!claim) return fmt::format("refused a stranger at {}", to_string(from));
  const std::string who = fmt::format("{} {} at {}", to_string(claim->identity.role),
                                      claim->identity.name, to_string(from));
  if (is_archive(claim->identity) && !refusal.empty()) {
    return fmt::format("refused an archive at {}: {}. Install the newest keyring there and here",
                       to_string(from), refusal);
  }
  // A proof under a wrong key and one that answers another attempt's greeting fail alike.
  if (refusal.empty()) {
    return fmt::format(
        "a handshake of {} failed. Late packets can cause that, as under overload. If the node "
        "never gets through, its key file was changed: install it again",
        who);
  }
  return fmt::format(
      "refused {}: {}. If the node is yours, give it a new key from `leash keys issue`", who,
      refusal);
}

}  // namespace

Acceptor::Acceptor(Endpoint& endpoint)
    : endpoint_(endpoint), expiry_(endpoint.loop, [this] { expire(); }) {}

void Acceptor::on_hello(const Address& from, std::string_view hello) {
  const Instant now = endpoint_.now();
  if (!may_answer(now, from, hello_cookie(hello))) {
    ++endpoint_.stats.refused_packets;
    return;
  }
  const auto known = by_address_.find(from);
  const std::string nonce(hello_nonce(hello));
  if ((known != by_address_.end() && known->second->nonce == nonce) ||
      finished_.contains(nonce + to_string(from))) {
    ++endpoint_.stats.refused_packets;
    return;
  }
  if (known != by_address_.end()) known->second->overlaps = true;
  if (!listener_) listener_ = Dtls::listen(endpoint_.relay_keys()->name);
  if (endpoint_.is_hub()) listener_->announce(endpoint_.relay_keys()->estate.secrets.back());
  std::string reply;
  std::unique_ptr<Dtls> dtls;
  if (listener_->take_hello(hello, cookie_for(from, now), reply)) dtls = std::move(listener_);
  // A hello in fragments gets no greeting, and OpenSSL would keep room for the rest of it.
  if (kind_of(reply) == PacketKind::kGreeting) {
    const bool overlaps = take(from).has_value();
    if (handshakes_.size() == kMaxHandshakes) drop_oldest();
    by_address_[from] =
        handshakes_.insert(handshakes_.end(), {from, nonce, now, overlaps, std::move(dtls)});
    expire();
  }
  if (reply.empty()) ++endpoint_.stats.refused_packets;
  endpoint_.send(from.expedited_if(is_expedited(nonce)), reply);
}

std::optional<Session> Acceptor::on_proof(const Address& from, std::string_view proof) {
  std::optional<Handshake> handshake = take(from);
  if (!handshake) {
    ++endpoint_.stats.refused_packets;
    return {};
  }
  std::optional<Claim> claim;
  std::string refusal;
  const auto key_for = [&](std::string_view text) -> std::optional<Secret> {
    const Result<Secret> secret = parse_claim(text).and_then(
        [&](const Claim& parsed) { return endpoint_.admit(claim.emplace(parsed)); });
    // Every node that can read an estate's key has that.
    if (secret && !claim->identity.site.empty() && !handshake->dtls->is_forward_secret()) return {};
    if (secret) return derive_key(*secret, claim->identity).key;
    refusal = secret.error().message;
    return {};
  };
  std::string reply;
  if (handshake->dtls->take_proof(proof, key_for, reply)) {
    endpoint_.send(from.expedited_if(is_expedited(handshake->nonce)), reply);
    host_of(from).modest_greetings = {};
    const std::size_t node = std::hash<std::string>()(claim->identity.name);
    if (nodes_[node % nodes_.size()].try_take(endpoint_.now(), kFreeGreetings))
      greetings_.give_back(kGreetings);
    note_finished(handshake->nonce + to_string(from));
    return Session{std::move(handshake->dtls), from, claim->node(), *claim};
  }
  if (handshake->overlaps) return {};
  ++endpoint_.stats.refused_handshakes;
  endpoint_.warnings.say(endpoint_.now(), why_it_failed(from, claim, refusal));
  return {};
}

std::string Acceptor::cookie_for(const Address& address, Instant now) const {
  const Secret hash = keyed_hash(cookie_secret_, fmt::format("{} {}", to_string(address),
                                                             now.time_since_epoch() / kCookieLife));
  return {hash.begin(), hash.begin() + kCookieBytes};
}

// One host may have a whole IPv6 network.
Acceptor::Host& Acceptor::host_of(const Address& address) {
  Address network{.ip = address.ip};
  if (!is_ipv4(address)) std::fill(network.ip.begin() + network.ip.size() / 2, network.ip.end(), 0);
  return hosts_[std::hash<Address>()(network) % hosts_.size()];
}

bool Acceptor::may_answer(Instant now, const Address& from, std::string_view cookie) {
  Host& host = host_of(from);
  const bool is_modest = host.modest_hellos.try_take(now, kModestHellos);
  if (!host.hellos.try_take(now, kHellosFromOneHost)) return false;
  if (cookie.size() != kCookieBytes ||
      CRYPTO_memcmp(cookie.data(), cookie_for(from, now).data(), kCookieBytes) != 0) {
    return cookies_.try_take(now, for_host(kCookies, is_modest));
  }
  const bool is_proved = host.modest_greetings.try_take(now, kModestGreetings);
  return greetings_.try_take(now, for_host(kGreetings, is_modest && is_proved));
}

std::optional<Acceptor::Handshake> Acceptor::take(const Address& address) {
  const auto entry = by_address_.extract(address);
  if (!entry) return {};
  Handshake handshake = std::move(*entry.mapped());
  handshakes_.erase(entry.mapped());
  return handshake;
}

void Acceptor::note_finished(std::string handshake) {
  finished_.insert(finished_in_order_.emplace_back(std::move(handshake)));
  if (finished_in_order_.size() <= kMaxHandshakes) return;
  finished_.erase(finished_in_order_.front());
  finished_in_order_.pop_front();
}

void Acceptor::drop_oldest() {
  ++endpoint_.stats.unfinished_handshakes;
  take(handshakes_.front().address);
}

void Acceptor::expire() {
  const Instant now = endpoint_.now();
  while (!handshakes_.empty() && now >= handshakes_.front().began + kHandshakeLife) {
    drop_oldest();
  }
  if (!handshakes_.empty()) expiry_.set(handshakes_.front().began + kHandshakeLife);
}

}  // namespace leash::io
