// Keeps a hub's books in step with the estate's, and decides whether the hub knows of every
// confirmed order. spec/hubs.pml is the model of it.
//
// The hubs that the estate's keyring lists are its voters. A hub steers only while it hears half of
// them, and an order is confirmed once more than half have saved it. Other hubs are no members, so
// they come and go freely.
//
// Hubs tell each other of changes, and compare no digests: one customer whose book never rests
// would keep those from ever agreeing (journal/estate-orders.md).
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "relay/cluster/mesh.h"
#include "relay/orders/certainty.h"
#include "relay/orders/confirmation.h"
#include "relay/orders/estate_books.h"
#include "wire/hubs.pb.h"

namespace leash::relay {

class Voting {
 public:
  // With no `voters`, this relay is no hub. One that `trusts` steers on its own disk's word.
  Voting(Instant now, const std::string& name, const std::vector<std::string>& voters, bool trusts,
         const EstateOrderOptions& options, EstateBooks& books, Mesh& hubs,
         const wire::Network& network, std::uint64_t boot);

  // False if it is malformed.
  bool on_news(Instant now, LinkId link, const wire::OrderNews& news);
  void on_saved(BookVersion version, const Result<>& saved);
  // After each change to the books, and often.
  void review(Instant now);

  [[nodiscard]] bool is_hub() const { return !voters_.empty(); }
  [[nodiscard]] bool is_voter() const { return voters_.contains(hubs_.address()); }
  [[nodiscard]] bool is_sure() const { return certainty_.sure() || trusts_; }
  [[nodiscard]] bool was_sure() const { return certainty_.was_sure() || trusts_; }
  // The voters whose orders it lacks, or may lack.
  [[nodiscard]] std::vector<std::string> awaited(Instant now) const;
  [[nodiscard]] std::string disk_trouble() const;
  // Each voter, or each hub, and whether it has saved all that `version` had. The answer may need a
  // round trip, which this call begins.
  Confirmation confirmation(Instant now, BookVersion version, bool every_hub);

 private:
  // One boot of another hub.
  struct Peer {
    std::string name;
    Instant heard;
    wire::Tally last;       // Without its books, and with nothing about another boot of this hub.
    BookVersion taken = 0;  // These two are its versions, as in Tally.
    BookVersion saved = 0;
    std::map<BookVersion, BookVersion> unsaved;  // By the version here that has them.
    Instant echoed = Instant::min();  // This hub has all that it knew then, by this hub's clock.
    bool was_sure = false;            // In that echo.
    bool is_due = false;              // A Tally.
  };

  void take_books(Peer& peer, const wire::Tally& tally);
  void weigh_echoes(Instant now);
  void save(Instant now);
  void settle(Instant now);
  [[nodiscard]] Votes count_votes(Instant now) const;
  void tell_hubs(Instant now, bool all, bool asks);
  void tell(Instant now, const std::string& hub, Peer* peer, bool asks);
  [[nodiscard]] bool agrees(const Peer& peer) const { return peer.last.voters() == digest_; }
  [[nodiscard]] bool votes(const Peer& peer) const {
    return agrees(peer) && voters_.contains(peer.last.address());
  }

  const std::string name_;
  // By address, with the name that was last heard there, or else that address.
  std::map<std::string, std::string> voters_;
  std::uint64_t digest_ = 0;
  const bool trusts_;
  const EstateOrderOptions& options_;
  EstateBooks& books_;
  Mesh& hubs_;
  const wire::Network& network_;
  const std::uint64_t boot_;
  const Instant started_;
  Instant reviewed_;
  Instant next_round_;

  std::map<std::uint64_t, Peer> peers_;
  Certainty certainty_{true};

  BookVersion announced_ = 0;
  std::deque<std::pair<Instant, BookVersion>> recent_;  // Changes that a lasting echo may predate.
  BookVersion aged_ = 0;                                // The last before those.
  BookVersion written_ = 0;
  Instant writing_since_ = kNever;
  BookVersion saved_ = 0;
  BookVersion settled_ = 0;  // As Tally::saved.
  std::string disk_trouble_;
  Confirmer confirmer_;
};

}  // namespace leash::relay
