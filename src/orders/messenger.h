// An operator's end of the links to relays. It takes one errand at a time to every relay of every
// site, and gathers their reports.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "orders/book.h"
#include "orders/clearing.h"
#include "orders/region.h"
#include "wire/transport/channel.h"

namespace leash::orders {

// By site, addresses to start from. A cluster with no sites is one site with no name.
using Seeds = std::map<std::string, std::vector<std::string>>;

// With neither an order nor a lift, it only reads.
struct Errand {
  std::optional<wire::Order> give;  // A relay gives it an id, if it has none.
  std::optional<wire::History::Entry> lift;
  std::optional<wire::Order> roll_call;  // It hears of the robots that this is for.
  std::optional<Id> seeks;               // A reading ends once a relay knows of this order.
  std::string site;                      // Empty: all. A lift is offered to the others too.
  std::set<std::string> skips;           // Sites.
  // A reading also fetches an id there, which saves that site's next order a round trip.
  std::optional<std::string> reserves_at;
  bool history = false;
  bool account = false;  // As in OrderRequest.
  bool wait = false;     // Until every robot that the order is for obeys.
  bool unasked = false;  // As in OrderRequest. Others may follow, so it hardly waits for disks.
  // The roll call is to show that the order's site has a robot, since a hub cannot list its sites.
  bool doubts_site = false;
  // A reading ends once some site has answered, and no other has for a while.
  bool spares_the_silent = false;
  Duration patience = 5s;
  // Called once, when a hold or limit for the whole region has got its id.
  std::function<void(wire::Order&)> warrant = [](wire::Order&) {};

  [[nodiscard]] bool clears() const { return give && give->kind() == wire::Order::CLEAR; }
};

// What one site's relays have reported.
struct Findings {
  using Holder = wire::OrderReport::Holder;
  using Robot = wire::OrderReport::Robot;

  std::string site;
  Book book;
  Book checked;  // From the relays that have caught up. No withdrawn key has changed it.
  History history;
  std::map<std::string, Holder::State> relays;  // Empty if none has answered.
  std::vector<std::string> unreached;           // Relays that only other relays hear.
  std::vector<std::string> silent_seeds;
  std::vector<std::string> unheard;   // Relays that neither answer nor are heard.
  std::vector<std::string> troubles;  // Refusals and failing disks, as sentences.
  std::vector<std::string> versions;
  std::map<std::string, Robot> robots;
  std::map<std::string, std::string> accounts;  // By relay, of those that gave one.
  std::vector<std::string> elsewhere;  // Robots that the order chooses, and does not bind now.
  std::size_t most_confirmed = 0;      // Of the saves, by any one relay.
  bool caught_up = false;              // Some relay that answered has.
  bool refused = false;                // By every relay that answered.
  bool may_have_changed = false;  // Some relay was sent the order or lift, and has not refused it.

  [[nodiscard]] std::vector<std::string> relays_that_are(Holder::State state) const;
  // Some relay has confirmed that the order or lift is on enough disks.
  [[nodiscard]] bool durable() const;
  // Those that may steer robots which are not in `robots`.
  [[nodiscard]] std::vector<std::string> relays_not_counted() const;
  [[nodiscard]] bool all_obey() const;
};

class Messenger final : public wire::Node {
 public:
  Messenger(const Seeds& seeds, wire::Network& network);

  void begin(Instant now, Errand errand);
  // It has succeeded, or been refused, or its patience is over.
  [[nodiscard]] bool done() const { return next_round_ == kNever; }
  // Its order has an id once a relay has answered.
  [[nodiscard]] const Errand& errand() const { return errand_; }
  // For each site of the errand.
  [[nodiscard]] std::vector<Findings> findings() const;
  // For each of those sites, the sites that its relays' keyrings list. Equal lists are one object.
  [[nodiscard]] std::map<std::string, std::set<const Region*>> regions() const;
  // Lets the relays forget its links. The next errand dials again.
  void hang_up();
  // A desk shares these links. It gets each message that is no OrderReport, with its site and
  // relay.
  std::function<void(Instant, const std::string&, const std::string&, wire::Envelope&)> on_other;
  void for_each_link(const std::string& site,
                     const std::function<void(const std::string& relay, wire::Channel&)>& visit);

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override { return next_round_; }

 private:
  struct Line {
    bool is_seed = false;
    std::string name;
    LinkId link{};
    std::optional<wire::Channel> channel;
    Instant heard;        // Or dialled.
    Duration slowness{};  // A round trip takes about so long at most.
    Duration gap{};       // Between requests. In a large region it doubles with each.
    Instant next_request;
    std::uint64_t region = 0;  // Its digest, in the last report.
    Book book;
    History history;
    std::string account;
    std::optional<wire::OrderReport> report;  // The latest on this errand.
    bool was_told = false;                    // Of the order or lift.
    bool has_taken = false;
    std::optional<wire::OrderId> spare;  // That its relay keeps for this link, until any order.
    bool keeps_used_id = false;          // Its relay dealt the order's id, and has not taken that.
  };
  struct Site {
    std::map<std::string, Line> lines;  // By address.
    Instant first_report = kNever;
    Clearing clearing;
    bool settled = false;  // It is asked no more.
  };
  struct Place {
    const std::string* site = nullptr;
    Line* line = nullptr;
  };

  Place find(LinkId link);
  void drop(Line& line);
  [[nodiscard]] bool concerns(const std::string& site) const;
  // A robot or a relay may have moved there with the order that is to be lifted.
  [[nodiscard]] bool visits(const std::string& site) const {
    return errand_.lift ? !errand_.skips.contains(site) : concerns(site);
  }
  [[nodiscard]] bool lacks_id() const { return errand_.give && !errand_.give->has_id(); }
  void use_spare_id();
  void use_id(Line& dealer, const wire::OrderId& id);
  void start_afresh(Instant now);
  void dial(Instant now, const std::string& site, const std::string& address, Line& line);
  void ask(Instant now, const Site& site, Line& line);
  void on_report(Instant now, const std::string& name, Line& line, wire::OrderReport& report);
  [[nodiscard]] Findings findings_at(const std::string& name) const;
  [[nodiscard]] bool is_settled(Instant now, const std::string& site) const;
  void review(Instant now, const std::string& name, Site& site);

  wire::Network& network_;
  std::map<std::string, Site> sites_;
  std::map<LinkId, Place> places_;
  Errand errand_;
  std::size_t unsettled_ = 0;      // Sites.
  Instant last_settled_ = kNever;  // Of those that it visits.
  std::uint64_t requests_ = 0;
  std::uint64_t first_request_ = 0;  // Reports on earlier ones tell of something else.
  Instant began_;
  Instant next_round_ = kNever;
  std::map<std::uint64_t, Region> regions_;  // By digest.
  std::uint64_t last_region_ = 0;
};

}  // namespace leash::orders
