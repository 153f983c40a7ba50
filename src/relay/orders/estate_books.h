// A hub's books of orders: one for each customer's site, and the vendor's, whose site is
// wire::kEstate. A robot gets its site's book and the vendor's as one, so their ids must not meet:
// see orders/vendors.h.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "relay/orders/allowance.h"
#include "relay/orders/gazette.h"
#include "relay/orders/options.h"

namespace leash::relay {

class EstateBooks {
 public:
  explicit EstateBooks(const EstateOrderOptions& options);

  // Whether that site's operator may give the order.
  [[nodiscard]] Result<> check(const std::string& site, const wire::Order& order) const;
  [[nodiscard]] bool has(const std::string& site, const wire::Order& order) const {
    return find(site).book.find(orders::id_of(order)) != nullptr;
  }
  // Likewise, and each change that these admit counts toward the site's rate.
  Result<> admit(Instant now, const std::string& site, const wire::Order& order);
  Result<> admit(Instant now, const std::string& site, const wire::History::Entry& lift);
  // A customer's order must have its site in `robots`, even in a lift.
  void give(const wire::Order& order);
  void lift(const wire::History::Entry& entry);

  // From another hub, or from the disk.
  void merge(const wire::Kept& books);
  // Adds the books that have changed since `after`, until they pass that size. Returns the version
  // up to which they go.
  BookVersion pack(BookVersion after, std::size_t bytes, wire::Kept& books) const;
  // From a robot of that site.
  void on_news(const std::string& site, OrderParty& robot, const wire::OrderNews& news);
  // The estate's keyring has changed.
  void reseal();

  // All that binds the site, and that it may read.
  const Gazette& gazette(Instant now, const std::string& site);
  [[nodiscard]] const orders::History& history(const std::string& site) const {
    return find(site).history;
  }
  [[nodiscard]] BookVersion version() const { return version_; }
  // Adds all that are in force. One for a whole site goes by the names of that site's robots.
  void describe(std::vector<wire::Order>& all) const;

 private:
  struct Shelf {
    orders::Book book;
    orders::History history;
    BookVersion changed = 0;
  };
  class SiteGazette : public Gazette {
   public:
    void compose(Instant now, const std::string& site, const EstateBooks& books);
    std::optional<BookVersion> composed;
  };

  [[nodiscard]] const Shelf& find(const std::string& site) const;
  Result<> pay_for_change(Instant now, const std::string& site, bool is_hold);
  void merge(const std::string& site, const wire::Book& book, const wire::History& history = {});

  const EstateOrderOptions& options_;
  const Shelf empty_;
  std::map<std::string, Shelf> shelves_;
  std::map<BookVersion, std::string> by_change_;
  BookVersion version_ = 0;
  std::map<std::string, SiteGazette> gazettes_;
  std::map<std::string, Allowance> changes_;  // By site.
};

}  // namespace leash::relay
