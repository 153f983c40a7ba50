// A book as a relay publishes it to robots or servers, with enough of its past to tell how much of
// it each of them has.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "orders/book.h"
#include "relay/orders/party.h"

namespace leash::relay {

// Each robot is sent all orders in force. A third more is left for holds alone.
inline constexpr std::size_t kMostBytesInForce = 48 << 10;

class Gazette {
 public:
  struct Arrival {
    BookVersion version = 0;
    Instant at;
  };

  // False if a later mark has overtaken this one.
  bool on_mark(OrderParty& party, const wire::OrderMark& mark) const;
  // The party's copies that a relay has sealed. Nothing, if that news has been seen before.
  static std::optional<std::vector<wire::Edition>> open(
      OrderParty& party, const wire::OrderNews& news,
      const std::function<bool(const wire::SealedEdition&)>& is_genuine);
  void serve(Instant now, OrderParty& party, wire::Channel& channel, wire::Courier& courier) const;

  [[nodiscard]] const orders::Book& book() const { return book_; }
  [[nodiscard]] BookVersion version() const { return version_; }
  [[nodiscard]] const wire::Envelope& sealed_edition() const { return edition_; }
  // Of an order that is in force.
  [[nodiscard]] Arrival arrival(orders::Id id) const { return arrivals_.at(id); }

 protected:
  // After each change to `book_`.
  void count_change(Instant now);
  void set_edition(const wire::Edition& edition,
                   const std::function<std::string(const std::string&)>& seal);
  [[nodiscard]] std::optional<BookVersion> version_of(std::uint64_t digest) const;

  orders::Book book_;
  bool owes_certainty_ = false;  // To each party that has had no edition from a sure relay.

 private:
  BookVersion version_ = 0;
  std::deque<std::uint64_t> digests_;  // Of the last versions, the newest first.
  std::map<orders::Id, Arrival> arrivals_;
  wire::Envelope edition_;  // Ready to send.
  std::uint64_t editions_ = 0;
};

}  // namespace leash::relay
