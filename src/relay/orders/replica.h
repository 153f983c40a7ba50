// A relay's copy of the orders. It saves the copy, exchanges it with relays, robots and servers,
// and decides whether the relay knows enough to steer. spec/orders.pml is the model of it.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "orders/book.h"
#include "relay/cluster/mesh.h"
#include "relay/orders/options.h"
#include "relay/orders/party.h"

namespace leash::relay {

class Replica {
 public:
  Replica(Instant now, std::string name, OrderOptions options, Mesh& mesh, bool has_seeds);

  void give(Instant now, const wire::Order& order);
  void lift(Instant now, const wire::History::Entry& entry);

  // From another relay.
  void on_hello(Instant now, LinkId link, const wire::Hello& hello) {
    on_peer(now, link, hello.has_orders() ? &hello.orders() : nullptr);
  }
  void on_peer_news(Instant now, LinkId link, const wire::OrderNews& news);
  // From a robot or server. False if a later mark has overtaken this one.
  bool on_mark(OrderParty& party, const wire::OrderMark& mark);
  void on_server_heard(Instant now, const OrderParty& server);
  void on_news(Instant now, OrderParty& party, const wire::OrderNews& news);
  void on_server_news(Instant now, OrderParty& server, const wire::OrderNews& news);
  void serve(Instant now, OrderParty& party, wire::Channel& channel);

  void on_saved(std::uint64_t digest, const Result<>& saved);
  // The keyring has changed.
  void reseal() { publish(); }
  void maintain(Instant now);

  [[nodiscard]] bool steers() const { return steers_; }
  // Whether it may tell an operator that its book, or its list of robots, is the whole truth.
  [[nodiscard]] bool knows_the_orders(Instant now) const;
  [[nodiscard]] bool knows_the_robots(Instant now) const { return now >= found_by_; }
  [[nodiscard]] const orders::Book& book() const { return book_; }
  [[nodiscard]] const orders::History& history() const { return history_; }
  [[nodiscard]] BookVersion version() const { return version_; }
  struct Arrival {
    BookVersion version = 0;
    Instant at;
  };
  // Of an order that is in force.
  [[nodiscard]] Arrival arrival(orders::Id id) const { return arrivals_.at(id); }
  [[nodiscard]] const std::string& disk_trouble() const { return disk_trouble_; }
  // Each relay that may hold orders, and whether it has saved all that `version` had.
  [[nodiscard]] std::vector<wire::OrderReport::Holder> holders(Instant now,
                                                               BookVersion version) const;

 private:
  struct Peer : OrderParty {
    LinkId link{};  // None, until it is heard in this boot.
    Instant heard = kNever;
    wire::OrderMark mark;
    Feed history_feed;

    [[nodiscard]] bool is_here(Instant now) const;
  };

  void on_peer(Instant now, LinkId link, const wire::OrderMark* mark);
  void take(Instant now, const wire::Edition& edition);
  void on_change(Instant now);
  void publish();
  void save();
  void tell_peers();
  void serve_peer(Instant now, Peer& peer);
  void review(Instant now);
  void forget_old_peers(Instant now);
  [[nodiscard]] std::optional<BookVersion> version_of(std::uint64_t digest) const;
  [[nodiscard]] wire::Edition edition() const;
  [[nodiscard]] wire::OrderMark mark() const;

  const std::string name_;
  OrderOptions options_;
  Mesh& mesh_;
  const Instant found_by_;  // Each running node that dials this relay has reached it by then.
  const bool has_seeds_;
  orders::Book book_;
  orders::History history_;
  BookVersion version_ = 0;
  std::deque<std::uint64_t> digests_;  // Of the last versions, the newest first.
  std::map<orders::Id, Arrival> arrivals_;
  std::map<std::string, Peer> peers_;
  wire::Envelope edition_;  // These two are ready to send.
  wire::Envelope history_news_;
  std::uint64_t editions_ = 0;
  bool started_ = false;
  std::uint64_t saved_ = 0;
  std::string disk_trouble_;

  bool sure_ = false;  // It has caught up, for good.
  bool steers_ = false;
  bool began_here_ = false;       // It had found no trace of any order when an operator gave one.
  bool has_trace_ = false;        // A server has orders whose seal this relay cannot check.
  bool has_witness_ = false;      // It knows all that a robot or server had from a sure relay.
  Instant quiet_since_ = kNever;  // Servers have been heard, and none that may know more.
};

}  // namespace leash::relay
