// What a node knows of operators' orders. It only ever learns more, so copies agree whatever the
// order in which they are merged, and an old copy can undo nothing.
#pragma once

#include <cstdint>

#include "orders/order.h"

namespace leash::orders {

class Book {
 public:
  // Each is true if it learnt something.
  bool merge(const wire::Book& other);
  bool give(const wire::Order& order);
  // For good, even if the order has yet to come.
  bool lift(const wire::OrderId& id);

  [[nodiscard]] const auto& orders() const { return book_.orders(); }  // In force, by id.
  [[nodiscard]] const wire::Order* find(Id id) const;
  [[nodiscard]] bool is_lifted(Id id) const;
  // It knows all that `other` does.
  [[nodiscard]] bool covers(const wire::Book& other) const { return !Book(*this).merge(other); }
  // No order has ever been given or lifted.
  [[nodiscard]] bool empty() const { return digest_ == 0; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  [[nodiscard]] const wire::Book& message() const { return book_; }

 private:
  wire::Book book_;  // Equal books have equal bytes.
  std::uint64_t digest_ = 0;
};

// The latest lifts, with their orders. Older ones drop out.
class History {
 public:
  static constexpr std::size_t kMaxBytes = 128 << 10;

  bool merge(const wire::History& other);
  bool add(const wire::History::Entry& entry);

  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  [[nodiscard]] const wire::History& message() const { return history_; }  // The latest first.

 private:
  wire::History history_;
  std::uint64_t digest_ = 0;
};

}  // namespace leash::orders
