#include "io/net/list_exchange.h"

#include <algorithm>
#include <utility>

namespace leash::io {
namespace {

// For each request. A relay sends a server only one, since hundreds may ask at once.
constexpr std::size_t kPiecesAtOnce = 32;
constexpr Duration kPatienceForAList = 3s;

}  // namespace

ListExchange::ListExchange(Endpoint& endpoint) : endpoint_(endpoint) {
  if (endpoint.relay_keys() != nullptr) on_keyrings();
}

void ListExchange::on_keyrings() {
  endpoint_.withdraw_earlier_voters();
  endpoint_.heard.set_keyring(endpoint_.relay_keys()->keyring);
  if (endpoint_.is_hub()) endpoint_.heard_of_estate.set_keyring(endpoint_.relay_keys()->estate);
  note_estates_list();
}

void ListExchange::note_estates_list() {
  if (!estate_note_) return;
  estate_note_->write(secret_id(endpoint_.relay_keys()->estate.secrets.back()),
                      endpoint_.heard_of_estate.latest());
}

void ListExchange::keep_beside(std::filesystem::path key_file, Warn warn) {
  if (endpoint_.is_hub()) {
    const std::string noted = estate_note_.emplace(key_file, std::move(warn)).read(0).sealed;
    endpoint_.heard_of_estate.take(endpoint_.relay_keys()->estate, noted);
    return;
  }
  key_file_ = std::move(key_file);
  warn_ = std::move(warn);
  if (endpoint_.own_key().passes.empty()) carried("");
  for (const Pass& pass : endpoint_.own_key().passes) carried(pass.site.name);
}

ListExchange::Carried& ListExchange::carried(const std::string& site) {
  const std::uint32_t secret_id = endpoint_.own_key().secret_id_at(site);
  const auto [entry, is_new] = carried_.try_emplace(site);
  Carried& kept = entry->second;
  if (is_new && !key_file_.empty()) {
    kept.list = kept.note.emplace(key_file_, warn_, site).read(secret_id);
  } else if (kept.secret_id != secret_id) {
    // The thief of the old secret may have given it a list that outranks every true one.
    kept.list.rank = 0;
  }
  kept.secret_id = secret_id;
  return kept;
}

std::unique_ptr<ListExchange::Party> ListExchange::join(const Session& session) {
  const wire::Role role = session.dialler.identity.role;
  if (role == wire::Role::kRobot || role == wire::Role::kOperator) return nullptr;
  return std::make_unique<Party>(Party{.site = session.peer.site});
}

std::string ListExchange::offer(Party& party, const Session& session) {
  if (is_archive(session.peer) &&
      !(session.peer.site.empty() ? informed_ : endpoint_.knows_estate()))
    return {};
  return party.transfer.offer(endpoint_.now(), own_list(session));
}

ListExchange::Outcome ListExchange::take(Party& party, const Session& session,
                                         std::string_view datagram) {
  return endpoint_.relay_keys() != nullptr ? take_as_relay(party, session, datagram)
                                           : take_as_server(party, session, datagram);
}

bool ListExchange::is_cleared(const Party& party) const {
  return party.offered && (party.offered == party.cleared ||
                           endpoint_.heard_for(party.site).has_taken(*party.offered));
}

bool ListExchange::may_hear_operators() const {
  return informed_ || endpoint_.now() >= started_ + kPatienceForAList;
}

const WithdrawalList& ListExchange::own_list(const Session& session) {
  return endpoint_.relay_keys() != nullptr ? endpoint_.heard_for(session.peer.site).latest()
                                           : carried(session.site).list;
}

ListExchange::Outcome ListExchange::take_as_server(Party& party, const Session& session,
                                                   std::string_view datagram) {
  Carried& kept = carried(session.site);
  const auto wanted = [&](std::uint64_t /*id*/, std::uint64_t rank) {
    return rank > kept.list.rank && endpoint_.goes_by(session.dialler);
  };
  ListTransfer::Outcome got = party.transfer.take(datagram, kept.list, kPiecesAtOnce, wanted);
  if (got.whole) {
    kept.list = std::move(*got.whole);
    if (kept.note) kept.note->write(kept.secret_id, kept.list);
  }
  return {std::move(got.replies)};
}

ListExchange::Outcome ListExchange::take_as_relay(Party& party, const Session& session,
                                                  std::string_view datagram) {
  const Instant now = endpoint_.now();
  HeardWithdrawals& heard = endpoint_.heard_for(party.site);
  const bool server = session.peer.role == wire::Role::kServer;
  const auto wanted = [&](std::uint64_t id, std::uint64_t /*rank*/) {
    party.offered = id;
    return !heard.has_taken(id);
  };
  const std::size_t pieces = server ? 1 : kPiecesAtOnce;
  ListTransfer::Outcome got = party.transfer.take(datagram, own_list(session), pieces, wanted);
  const bool has_none = got.whole && got.whole->sealed.empty();
  const bool withdraws =
      got.whole && heard.take(endpoint_.keyring_for(session.peer.site), got.whole->sealed);
  if (!session.peer.site.empty()) {
    if (got.whole) note_estates_list();
    if (!is_cleared(party)) return {std::move(got.replies), withdraws};
    party.cleared = party.offered;
    if (is_archive(session.peer)) {
      if (!estate_note_ || estate_note_->is_saved())
        got.replies.push_back(ListTransfer::receipt(*party.offered));
    } else if (session.peer.name != endpoint_.relay_keys()->name) {
      endpoint_.has_heard_a_hub = true;
    }
    return {std::move(got.replies), withdraws};
  }
  if (withdraws) {
    has_met_newer_keyring_ |= !server;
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
