#include "orders/carrier.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/network.h"

namespace leash::orders {
namespace {

constexpr std::size_t kMostCopies = 3;
constexpr std::size_t kMostMissedBytes = 64 << 10;

}  // namespace

Carrier::Carrier(const Store& store) : save_(store.save) {
  for (const wire::Kept::Site& kept : store.kept.sites()) {
    Site& site = sites_[kept.name()];
    site.book.merge(kept.edition().book());
    site.sure = kept.edition().sure();
    for (const wire::SealedEdition& sealed : kept.sealed()) site.add(sealed);
  }
}

bool Carrier::Site::add(const wire::SealedEdition& sealed) {
  wire::Edition edition;
  if (!edition.ParseFromString(sealed.edition())) return false;
  Book theirs;
  theirs.merge(edition.book());
  covers = theirs.digest();
  if (theirs.empty()) return false;
  bool changed = book.merge(edition.book());
  // No true book is so large, and one site's relay must not fill a server that all sites share.
  if (book.message().ByteSizeLong() > wire::kMaxMessageBytes) book = theirs;
  if (edition.sure()) changed |= !std::exchange(sure, true);
  const auto is_as_good = [&](const Copy& copy) {
    // Of two editions of one book, the later has the keyring's newer secrets in its seal.
    if (theirs.covers(copy.book))
      return copy.sealed.SerializeAsString() == sealed.SerializeAsString();
    Book own;
    own.merge(copy.book);
    return own.covers(edition.book());
  };
  if (std::ranges::any_of(copies, is_as_good)) return changed;
  std::erase_if(copies, [&](const Copy& copy) { return theirs.covers(copy.book); });
  if (copies.size() == kMostCopies) copies.erase(copies.begin());
  copies.push_back({sealed, edition.book()});
  return true;
}

wire::OrderNews Carrier::take(const std::string& site, const wire::OrderNews& news) {
  Site& own = sites_[site];
  if (!news.editions().empty()) {
    const bool changed = own.add(news.editions(0));
    if (changed) save();
    if (!std::exchange(own.heard, true) || changed) gather_warranted();
  }
  wire::OrderNews answer;
  fill(site, *answer.mutable_mark());
  if (own.covers == own.book.digest()) return answer;
  for (const Copy& copy : own.copies) *answer.add_editions() = copy.sealed;
  *answer.mutable_lifts()->mutable_lifted() = own.book.message().lifted();
  return answer;
}

void Carrier::fill(const std::string& site, wire::OrderMark& mark) const {
  const auto found = sites_.find(site);
  if (found == sites_.end()) return;
  const Site& own = found->second;
  mark.set_digest(own.book.digest());
  mark.set_covers(own.covers == own.book.digest() ? 0 : own.covers);
  mark.set_sure(own.sure);
}

void Carrier::gather_warranted() {
  ++changes_;
  for (const Site& site : std::views::values(sites_)) {
    for (const wire::Order& order : site.book.orders()) {
      if (!site.heard || order.warrants().empty()) continue;
      // The warrants are for the order as it was first given.
      wire::Order& first = warranted_.try_emplace(id_of(order), order).first->second;
      if (!first.first_by().empty()) first.mutable_given()->set_by(first.first_by());
      first.clear_first_by();
    }
  }
  std::erase_if(warranted_, [&](const auto& entry) {
    const auto books = sites_ | std::views::values | std::views::transform(&Site::book);
    const auto has_it = [&](const Book& book) { return book.find(entry.first) != nullptr; };
    const auto has_lifted_it = [&](const Book& book) { return book.is_lifted(entry.first); };
    return std::ranges::none_of(books, has_it) || std::ranges::any_of(books, has_lifted_it);
  });
}

std::vector<wire::Order> Carrier::missed_at(const std::string& site) const {
  const auto own = sites_.find(site);
  std::vector<wire::Order> missed;
  std::size_t bytes = 0;
  for (const auto& [id, order] : warranted_) {
    if (own != sites_.end() && own->second.book.find(id) != nullptr) continue;
    bytes += order.ByteSizeLong();
    if (bytes <= kMostMissedBytes) missed.push_back(order);
  }
  return missed;
}

void Carrier::save() const {
  wire::Kept kept;
  for (const auto& [name, site] : sites_) {
    if (site.book.empty()) continue;
    wire::Kept::Site& entry = *kept.add_sites();
    entry.set_name(name);
    *entry.mutable_edition()->mutable_book() = site.book.message();
    entry.mutable_edition()->set_sure(site.sure);
    for (const Copy& copy : site.copies) *entry.add_sealed() = copy.sealed;
  }
  save_(kept);
}

}  // namespace leash::orders
