#include "relay/orders/gazette.h"

#include <algorithm>
#include <utility>

namespace leash::relay {
namespace {

constexpr std::size_t kDigestsKept = 256;
constexpr int kMostEditions = 4;

}  // namespace

void Gazette::count_change(Instant now) {
  ++version_;
  digests_.push_front(book_.digest());
  if (digests_.size() > kDigestsKept) digests_.pop_back();
  std::erase_if(arrivals_, [&](const auto& entry) { return book_.is_lifted(entry.first); });
  for (const wire::Order& order : book_.orders()) {
    arrivals_.try_emplace(orders::id_of(order), Arrival{version_, now});
  }
}

void Gazette::set_edition(const wire::Edition& edition,
                          const std::function<std::string(const std::string&)>& seal) {
  wire::Envelope next;
  wire::SealedEdition& sealed = *next.mutable_order_news()->add_editions();
  sealed.set_edition(edition.SerializeAsString());
  sealed.set_seal(seal(sealed.edition()));
  if (next.SerializeAsString() == edition_.SerializeAsString()) return;
  edition_ = std::move(next);
  ++editions_;
}

std::optional<BookVersion> Gazette::version_of(std::uint64_t digest) const {
  if (digest == 0) return 0;
  const auto found = std::ranges::find(digests_, digest);
  if (found == digests_.end()) return {};
  return version_ - (found - digests_.begin());
}

bool Gazette::on_mark(OrderParty& party, const wire::OrderMark& mark) const {
  const std::optional<BookVersion> version = version_of(mark.digest());
  const BookVersion has = std::max(version, version_of(mark.covers())).value_or(0);
  party.speaks = true;
  party.sure = mark.sure();
  party.may_know_more = !version && party.taken != mark.digest();
  party.has = std::max(party.has, has);
  return party.has == has;
}

std::optional<std::vector<wire::Edition>> Gazette::open(
    OrderParty& party, const wire::OrderNews& news,
    const std::function<bool(const wire::SealedEdition&)>& is_genuine) {
  if (news.editions().empty() || news.editions_size() > kMostEditions) return {};
  if (std::exchange(party.taken, news.mark().digest()) == news.mark().digest()) return {};
  party.foreign_lifts = {};
  party.foreign_lifts.merge(news.lifts());
  std::vector<wire::Edition> genuine;
  for (const wire::SealedEdition& sealed : news.editions()) {
    wire::Edition edition;
    if (!edition.ParseFromString(sealed.edition())) continue;
    if (is_genuine(sealed)) {
      genuine.push_back(std::move(edition));
    } else {
      edition.mutable_book()->clear_orders();
      party.foreign_lifts.merge(edition.book());
    }
  }
  return genuine;
}

void Gazette::serve(Instant now, OrderParty& party, wire::Channel& channel,
                    wire::Courier& courier) const {
  // Each link gets each edition once, for its seal and its relays' names.
  const bool is_owed =
      !book_.empty() && (party.edition_sent != editions_ || (owes_certainty_ && !party.sure));
  const bool behind = party.may_know_more || party.has != version_ || is_owed;
  if (party.feed.serve(now, party.speaks && behind, edition_, channel, &courier))
    party.edition_sent = editions_;
}

}  // namespace leash::relay
