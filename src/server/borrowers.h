// A server's dealings with relays: which it dials, and what they are told.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "orders/carrier.h"
#include "server/borrower.h"
#include "server/server.h"
#include "server/sites.h"
#include "wire/farewell.h"

namespace leash::server {

// What a server has for its relays.
class Terms {
 public:
  virtual ~Terms() = default;

  // Adds the model's pace, the relay's loan, and those of its requests that are held.
  virtual void describe(Instant now, const Borrower& to, wire::Offer& offer) const = 0;
  // The relay counts on this server, and so hears from it often.
  [[nodiscard]] virtual bool lends_to(const Borrower& relay) const = 0;
  [[nodiscard]] virtual int slots_configured() const = 0;
};

class Borrowers {
 public:
  // `network` and `terms` must outlive it.
  Borrowers(Instant now, const Options& options, wire::Network& network, const Terms& terms,
            Sensors sensors, int gpus, std::uint64_t seed);

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  void on_link_down(LinkId link);
  // As Borrower::on_need().
  bool on_need(Instant now, Borrower& from, const wire::Need& need);
  void on_order_news(Instant now, Borrower& from, const wire::OrderNews& news);
  // Offers name it even before the model serves, so that relays can plead for its pinned robots.
  void set_version(const std::string& version);
  void on_model_ready(Instant now);
  void on_model_lost(Instant now);
  void drain(Instant now);
  void set_sites(Instant now, const std::vector<wire::Site>& sites);

  // A lending period has passed since maintain().
  [[nodiscard]] bool is_due(Instant now) const { return now >= next_lending_; }
  // Dials and drops relays, but not the one that is `in_use`.
  void maintain(Instant now, LinkId in_use);
  void send_due_offers(Instant now);
  [[nodiscard]] Instant next_timer() const;

  void fill_offer(Instant now, Borrower& to, wire::Offer& offer);
  void send_offer(Instant now, Borrower& to);
  void offer_to_all(Instant now, LinkId but = {});
  void offer_to_holder(Instant now, LinkId holder, LinkId but = {});
  // The robot's standby relay gets each answer too, so work in flight outlives the relay that
  // asked for it, and nobody has to notice that relay's death first.
  void send_copy(Instant now, LinkId asker, const std::string& standby, wire::Envelope& message);

  // Null if there is none.
  [[nodiscard]] Borrower* find(LinkId link);
  [[nodiscard]] std::span<Borrower> all() { return borrowers_; }
  [[nodiscard]] Sites& sites() { return sites_; }
  [[nodiscard]] int relays() const { return static_cast<int>(borrowers_.size()); }
  [[nodiscard]] const std::string& version() const { return version_; }
  [[nodiscard]] bool has_model() const { return has_model_; }
  [[nodiscard]] bool serving() const { return has_model_ && !leaving(); }
  [[nodiscard]] bool benched() const { return is_benched(borrowers_); }
  [[nodiscard]] bool offers_to_take(const wire::Observation& frame) const;
  [[nodiscard]] bool is_shadow() const { return shadow_; }
  [[nodiscard]] bool leaving() const { return farewell_.said(); }
  [[nodiscard]] Instant drain_began() const { return farewell_.said_at(); }
  // Of those that it is linked to now. Relays tell each other of a drain, but one may be cut off.
  [[nodiscard]] bool all_know_of_drain() const;
  // A relay that has not heard of the drain would take the silence for a death.
  [[nodiscard]] bool owes_farewell() const { return had_relay_ && !farewell_.over(); }

 private:
  void forget(LinkId link);
  void bring_missed_orders(Instant now, Borrower& to);
  [[nodiscard]] Instant next_offer(const Borrower& borrower) const;

  wire::Network& network_;
  const Terms& terms_;
  Sites sites_;
  std::vector<Borrower> borrowers_;
  orders::Carrier orders_;
  std::uint64_t boot_;
  bool shadow_;
  bool wants_running_;
  wire::Offer::Tasks tasks_;
  Sensors sensors_;
  bool asks_verdict_;
  std::uint64_t offers_ = 0;
  Instant next_lending_;
  wire::Farewell farewell_;
  bool had_relay_ = false;
  std::string version_;
  bool has_model_ = false;
};

}  // namespace leash::server
