// What a relay does with operators' requests.
#pragma once

#include <map>
#include <set>

#include "orders/region.h"
#include "relay/peers/desk_handler.h"
#include "relay/peers/parts.h"

namespace leash::relay {

class OperatorHandler {
 public:
  OperatorHandler(Parts& parts, wire::Network& network, std::uint64_t seed)
      : parts_(parts), network_(network), random_(stable_hash("orders", seed)) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  void on_link_down(LinkId link) { callers_.erase(link); }
  [[nodiscard]] wire::Channel* channel(LinkId link);
  // False if it is no message of an operator.
  bool on_message(Instant now, LinkId link, wire::Envelope& message);
  void on_sight(Instant now, RobotLink& from, wire::Envelope& message);
  // Paces pictures and large answers.
  void on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_timer_; }
  void sweep(Instant now);
  void set_region(std::vector<std::string> sites, std::set<std::string> revoked_operators) {
    region_ = std::move(sites);
    region_digest_ = orders::digest_of_region(region_);
    revoked_operators_ = std::move(revoked_operators);
  }

 private:
  // An id that is kept for one link's next order.
  struct Reserved {
    std::uint64_t audience = 0;
    wire::OrderId id;
  };
  struct Caller : Seat {
    Instant urgent_until;
    std::uint64_t number = 0;
    std::optional<Reserved> reserved;
    std::string change;       // Its last order or lift.
    BookVersion version = 0;  // One that has that change.
  };

  struct Allowances {
    Allowance requests;
    Allowance roll_calls;  // Apart, so that a long one delays no hold.
  };

  void answer_for_site(Instant now, Caller& caller, const wire::OrderRequest& request,
                       wire::OrderReport& report);
  void answer_for_estate(Instant now, Caller& caller, wire::OrderRequest& request,
                         wire::OrderReport& report);
  Result<> pass_on_clearances(Instant now, const Caller& caller, const wire::OrderRequest& request);
  static void send(Instant now, Caller& caller, const wire::Envelope& answer);
  wire::OrderId reserve(Instant now, Caller& caller, std::uint64_t audience);
  // Ends the reservation, and returns it. An id that the order has not used serves a later one.
  std::optional<Reserved> set_reserved_aside(Caller& caller, const wire::Order& given);
  Result<> apply(Instant now, Caller& caller, const wire::OrderRequest& request);
  Result<> apply_to_estate(Instant now, Caller& caller, const wire::OrderRequest& request);
  [[nodiscard]] Result<> check_order(const wire::Order& order) const;
  [[nodiscard]] Result<> check_may_free_robots() const;
  [[nodiscard]] std::string why_it_waits(Instant now) const;

  Parts& parts_;
  wire::Network& network_;
  Random random_;
  Instant next_timer_ = kNever;
  std::vector<std::string> region_;
  std::uint64_t region_digest_ = 0;
  std::set<std::string> revoked_operators_;
  std::map<LinkId, Caller> callers_;
  // By customer, and apart for urgent requests, so that commands which wait delay no hold.
  std::map<std::pair<std::string, bool>, Allowances> allowances_;
  std::map<std::uint64_t, wire::OrderId> last_ids_;  // By audience.
  // Their callers took another relay's. Each would otherwise leave a gap in its series for good.
  std::vector<Reserved> unused_;
};

}  // namespace leash::relay
