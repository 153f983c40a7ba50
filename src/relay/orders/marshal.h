// Takes the orders to a relay's robots and servers, and keeps plans from each robot that is held
// or has yet to hear.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "relay/orders/replica.h"
#include "relay/orders/voting.h"
#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Marshal {
 public:
  Marshal(Replica& replica, EstateBooks& estate, Voting& voting, Fleet& fleet, Pool& pool);

  // It comes before the RobotLink sees the message.
  void on_heartbeat(Instant now, RobotLink& robot, const wire::Heartbeat& beat);
  void on_news(Instant now, RobotLink& robot, const wire::OrderNews& news);
  void on_offer(Instant now, ServerLink& server, const wire::Offer& offer);
  void on_news(Instant now, ServerLink& server, const wire::OrderNews& news);
  // After anything that may have changed the Replica, or the estate's books.
  void follow(Instant now);
  void maintain(Instant now);
  // Of the robots that this relay steers.
  [[nodiscard]] bool holds_most() const;

  // Each `site` is as in wire::Identity. Customers' robots go by the estate's books and voters, and
  // all others by the Replica.
  [[nodiscard]] const Gazette& gazette(Instant now, const std::string& site) const {
    return site.empty() ? replica_ : estate_.gazette(now, site);
  }
  [[nodiscard]] bool steers(const std::string& site) const {
    return site.empty() ? replica_.steers() : voting_.is_sure();
  }
  [[nodiscard]] bool may_free_robots(const std::string& site) const {
    return site.empty() ? replica_.may_free_robots() : voting_.is_sure();
  }
  // To one customer's operator, another's robots do not exist.
  static bool commands(const std::string& operators_site, const std::string& robots_site) {
    return operators_site == wire::kEstate ? !robots_site.empty() : operators_site == robots_site;
  }

  // A clear for an area may be for no robot, so it enters the history once a fault has ended.
  void pass_on(Instant now, const std::string& site, wire::Clearance clearance,
               const wire::History::Entry& entry);
  // Adds the robots that the order is for. It need not have been given. Returns how many it has
  // looked at, which for a customer are only its own.
  int call_roll(Instant now, const std::string& site, const wire::Order& order,
                wire::OrderReport& report) const;
  void describe(Instant now, View& view) const;

 private:
  struct Heard {
    Instant at;
    std::uint64_t boot = 0;
    bool signed_off = false;
    bool from_file = false;
    std::vector<std::uint64_t> earlier_boots;

    [[nodiscard]] wire::OrderReport::Robot entry(Instant now, const std::string& name) const;
  };

  void count_robots(Instant now);
  void on_mark(Instant now, RobotLink& robot, const wire::OrderMark& mark);
  void on_fault(Instant now, RobotLink& link, std::uint64_t fault);
  void review(Instant now, RobotLink& robot) const;
  void describe(Instant now, const RobotLink& robot, RobotView& seen) const;
  void serve_all(Instant now, bool hurry);
  [[nodiscard]] wire::OrderReport::Robot::State state_of(Instant now, const RobotLink& robot,
                                                         const wire::Order& order) const;

  Replica& replica_;
  EstateBooks& estate_;
  Voting& voting_;
  Fleet& fleet_;
  Pool& pool_;
  BookVersion followed_ = 0;       // The sum of the Replica's and the estate's.
  std::pair<bool, bool> steered_;  // For each of those.
  Instant repeats_until_ = Instant::min();
  Instant next_count_ = Instant::min();
  std::map<std::string, Heard> last_heard_;  // It outlasts links, and restarts.
};

}  // namespace leash::relay
