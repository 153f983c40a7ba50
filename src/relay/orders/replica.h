// A relay's copy of the orders. It saves the copy, exchanges it with relays, robots and servers,
// and decides whether the relay knows enough to steer. spec/orders.pml is the model of it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "relay/cluster/mesh.h"
#include "relay/orders/certainty.h"
#include "relay/orders/confirmation.h"
#include "relay/orders/gazette.h"
#include "relay/orders/members.h"
#include "relay/orders/options.h"

namespace leash::relay {

// Of the orders in force. A copy of another site's is larger, and this site may have its own too.
inline constexpr std::size_t kMostBytesWithCopies = 128 << 10;

class Replica : public Gazette {
 public:
  Replica(Instant now, std::string name, OrderOptions options, Mesh& mesh,
          const wire::Network& network);

  // Only a relay that is sure changes its book for an operator. Another may have been restored with
  // a keyring from before that operator's key was withdrawn.
  void give(Instant now, const wire::Order& order);
  // That key is about to give an order whose id this relay has made. No key: another stands by it.
  void note_giver(orders::Id id, const std::string& key);
  void lift(Instant now, const wire::History::Entry& entry);
  // Until it is sure, it saves the order and steers nobody. Then it checks the key again.
  void put_aside(const wire::Order& order, const std::string& key);
  // The lift goes aside too. False unless its order is aside, under that key.
  bool take_back(const wire::History::Entry& lift, const std::string& key);

  // From another relay.
  void on_hello(Instant now, LinkId link, const wire::Hello& hello);
  void on_peer_news(Instant now, LinkId link, const wire::OrderNews& news);
  // From a robot or server. As on_mark().
  bool hear(OrderParty& party, const wire::OrderMark& mark);
  void on_server_heard(Instant now, const OrderParty& server);
  void on_listing(Instant now, const wire::Listing& listing);
  void on_news(Instant now, OrderParty& party, const wire::OrderNews& news);
  void on_server_news(Instant now, OrderParty& server, const wire::OrderNews& news);
  // From the shared server at that link.
  void on_missed(Instant now, LinkId link, const wire::Order& order);

  // It saves these with the orders, at a site that gives any, and on a hub.
  void keep_robots(std::vector<wire::Kept::Robot> robots, bool is_hub);
  [[nodiscard]] const std::vector<wire::Kept::Robot>& kept_robots() const { return robots_; }
  void on_saved(std::uint64_t digest, const Result<>& saved);
  // The keyring has changed.
  void reseal() { publish(); }
  void set_lists_operator(bool lists) { options_.lists_operator = lists; }
  void maintain(Instant now);
  // Brings the next four up to date.
  void review(Instant now);

  // It knows of every confirmed order.
  [[nodiscard]] bool is_sure() const { return certainty_.sure() || trusts_; }
  [[nodiscard]] bool steers() const;
  // It is sure, and some other node has told it which keys are withdrawn.
  [[nodiscard]] bool may_free_robots() const;
  [[nodiscard]] bool wants_a_server() const;
  [[nodiscard]] bool knows_the_robots(Instant now) const { return now >= found_by_; }
  [[nodiscard]] Instant started() const { return started_; }
  [[nodiscard]] const orders::History& history() const { return history_; }
  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] orders::Book book_with_aside() const;
  [[nodiscard]] bool gives_orders() const;
  // As in OrderMark.
  [[nodiscard]] std::uint32_t must_hear() const;
  [[nodiscard]] std::string disk_trouble() const;
  // The members whose orders it lacks, or may lack.
  [[nodiscard]] std::vector<std::string> awaited(Instant now) const;
  // Each member, and whether it has saved all that `version` had. The answer may need a round trip,
  // which this call begins.
  Confirmation confirmation(Instant now, BookVersion version);

 private:
  struct Echo {
    Instant sent = Instant::min();  // When this relay's greeting left.
    LinkId link{};
    wire::OrderMark mark;
  };
  // A relay that has been heard in this boot.
  struct Peer : OrderParty {
    LinkId link{};
    Instant heard;
    wire::OrderMark mark;
    std::uint64_t boot = 0;  // These three are from greetings alone, which name their boot.
    std::uint64_t saved = 0;
    Instant echoed = Instant::min();
    Echo newest;
    Echo counted;  // The last whose book and withdrawn keys this relay has.
    std::uint64_t members_taken = 0;
    Feed history_feed;
    Feed members_feed;

    [[nodiscard]] bool is_here(Instant now) const;
  };

  Peer* on_peer(Instant now, LinkId link, const wire::OrderMark& mark);
  void take(Instant now, const wire::Edition& edition);
  void take_aside(Instant now);
  void lift_void_orders(Instant now);
  bool record(const wire::Order& order, const wire::Signature& lifted);
  void on_change(Instant now);
  void publish();
  void publish_members();
  void save();
  bool settle(Instant now);
  void greet_peers();
  [[nodiscard]] Votes count_votes(Instant now) const;
  void serve_peer(Instant now, Peer& peer);
  Hearing count_echoes(Instant now);
  [[nodiscard]] bool misses_a_relay() const;
  [[nodiscard]] bool may_yet_be_dialled() const;
  [[nodiscard]] bool is_witnessed(Instant now);
  [[nodiscard]] wire::Edition edition() const;
  [[nodiscard]] wire::OrderMark mark() const;

  const std::string name_;
  OrderOptions options_;
  Mesh& mesh_;
  const wire::Network& network_;
  const Instant started_;
  const Instant found_by_;  // Each running node that dials this relay has reached it by then.
  const bool has_seeds_;
  Instant reviewed_;
  Instant next_look_at_seeds_;

  orders::History history_;
  std::vector<wire::Kept::Aside> aside_;
  // With their givers' keys: those that began in this boot, before any server was heard.
  std::map<orders::Id, std::string> given_alone_;
  std::vector<wire::Kept::Robot> robots_;
  Instant changed_;
  bool has_trace_ = false;  // A server has orders whose seal this relay cannot check.

  Members members_{name_, mesh_.address(), options_, network_};
  std::map<std::string, Peer> peers_;
  Certainty certainty_{true};
  std::uint32_t promised_ = 0;  // The last must_hear() that it has published.
  bool has_peers_list_ = false;

  wire::Envelope history_news_;  // These two are ready to send.
  wire::Envelope members_news_;

  bool may_save_ = false;
  bool has_file_ = false;
  std::uint64_t saved_ = 0;
  std::uint64_t settled_ = 0;  // It is saved, and no echo of an earlier book from here still lasts.
  Confirmer confirmer_;
  std::string disk_trouble_;
  Instant unsaved_since_ = kNever;

  // Only for CatchUp::kAnyone and kAlone.
  bool trusts_ = false;           // It takes itself to be sure, for good.
  bool has_witness_ = false;      // It knows all that a robot or server had from a sure relay.
  Instant quiet_since_ = kNever;  // Servers have been heard, and none that may know more.
};

}  // namespace leash::relay
