#include "io/net/list_exchange.h"

#include <algorithm>
#include <utility>

#include "keys/withdrawal_note.h"

namespace leash::io {
namespace {

// For each request. A relay sends a server only one, since hundreds may ask at once. But a
// server of 0.4.0 that has no list offers none, and so is not used until it has fetched one.
constexpr std::size_t kPiecesAtOnce = 32;
constexpr Duration kPatienceForAList = 3s;

}  // namespace

ListExchange::ListExchange(Endpoint& endpoint) : endpoint_(endpoint) {
  if (const RelayKeys* relay = endpoint.relay_keys()) endpoint.heard.set_keyring(relay->keyring);
}

void ListExchange::keep_in(WithdrawalNote& note) {
  note_ = &note;
  carried_ = note.read(endpoint_.own_claim().secret_id);
}

std::unique_ptr<ListExchange::Party> ListExchange::join(const Session& session) {
  const wire::Role role = session.dialler.identity.role;
  if (role == wire::Role::kRobot || role == wire::Role::kOperator) return nullptr;
  return std::make_unique<Party>();
}

std::string ListExchange::offer(Party& party, const Session& session) {
  if (is_archive(session.peer) && !informed_) return {};
  return party.transfer.offer(endpoint_.now(), own_list());
}

ListExchange::Outcome ListExchange::take(Party& party, const Session& session,
                                         std::string_view datagram) {
  return endpoint_.relay_keys() != nullptr ? take_as_relay(party, session, datagram)
                                           : take_as_server(party, session, datagram);
}

bool ListExchange::is_cleared(const Party& party) const {
  return party.offered &&
         (party.offered == party.cleared || endpoint_.heard.has_taken(*party.offered));
}

const WithdrawalList& ListExchange::own_list() const {
  return endpoint_.relay_keys() != nullptr ? endpoint_.heard.latest() : carried_;
}

ListExchange::Outcome ListExchange::take_as_server(Party& party, const Session& session,
                                                   std::string_view datagram) {
  const auto wanted = [&](std::uint64_t /*id*/, std::uint64_t rank) {
    return rank > carried_.rank && endpoint_.goes_by(session.dialler);
  };
  ListTransfer::Outcome got = party.transfer.take(datagram, carried_, kPiecesAtOnce, wanted);
  if (got.whole) {
    carried_ = std::move(*got.whole);
    if (note_ != nullptr) note_->write(endpoint_.own_claim().secret_id, carried_);
  }
  return {std::move(got.replies)};
}

ListExchange::Outcome ListExchange::take_as_relay(Party& party, const Session& session,
                                                  std::string_view datagram) {
  const Instant now = endpoint_.now();
  const bool server = session.peer.role == wire::Role::kServer;
  const auto wanted = [&](std::uint64_t id, std::uint64_t /*rank*/) {
    party.offered = id;
    return !endpoint_.heard.has_taken(id);
  };
  const std::size_t pieces = server && party.offered ? 1 : kPiecesAtOnce;
  ListTransfer::Outcome got = party.transfer.take(datagram, own_list(), pieces, wanted);
  const bool has_none = got.whole && got.whole->sealed.empty();
  const bool withdraws =
      got.whole && endpoint_.heard.take(endpoint_.relay_keys()->keyring, got.whole->sealed);
  if (withdraws) {
    endpoint_.warnings.say(now,
                           "a newer keyring withdraws keys that the one here admits, so those are "
                           "now refused too. Install the newest keyring here");
  }
  if (has_none || is_cleared(party)) {
    party.cleared = party.offered;
    informed_ |= server;
  }
  party.behind_since = is_cleared(party) ? kNever : std::min(party.behind_since, now);
  if (server && party.behind_since < now - kPatienceForAList) {
    endpoint_.warnings.say(
        now, fmt::format("the slots of server {} are not used until this relay has its list of "
                         "withdrawn keys. Check that large packets arrive from it, and that the "
                         "keyring here is the newest; else delete its KEY.withdrawn and restart it",
                         session.peer.name));
  }
  return {std::move(got.replies), withdraws};
}

}  // namespace leash::io
