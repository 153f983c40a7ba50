// A robot's or server's copy of the orders. It also keeps the editions that they came in, under
// their relays' seals, and hands those to any relay of that site which lacks something. So a relay
// that has lost its disk can catch up while the other relays are down.
//
// A shared server has several sites' orders, so it can also bring one what it missed of the
// region's.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "orders/book.h"

namespace leash::orders {

// A node's file of orders.
struct Store {
  wire::Kept kept;  // What it held at the start.
  // It must not wait for the disk.
  std::function<void(const wire::Kept&)> save = [](const wire::Kept&) {};
};

class Carrier {
 public:
  explicit Carrier(const Store& store);

  // From a relay of `site`. Returns the answer to it.
  wire::OrderNews take(const std::string& site, const wire::OrderNews& news);
  void fill(const std::string& site, wire::OrderMark& mark) const;
  [[nodiscard]] const Book& book(const std::string& site) { return sites_[site].book; }
  // Those with warrants that some other site has, and that none has lifted.
  [[nodiscard]] std::vector<wire::Order> missed_at(const std::string& site) const;
  // Rises whenever that may have changed.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  struct Copy {
    wire::SealedEdition sealed;
    wire::Book book;
  };
  struct Site {
    Book book;
    std::vector<Copy> copies;  // None covers another, so there is one unless relays are apart.
    std::uint64_t covers = 0;
    bool sure = false;
    bool heard = false;  // In this boot. Until then, its orders may have been lifted long ago.

    bool add(const wire::SealedEdition& sealed);  // True if that changes what is saved.
  };

  void gather_warranted();
  void save() const;

  std::function<void(const wire::Kept&)> save_;
  std::map<std::string, Site> sites_;
  std::map<Id, wire::Order> warranted_;
  std::uint64_t changes_ = 0;
};

}  // namespace leash::orders
