// How much this relay wants a server's slots. Servers lend to the relay with the lowest level,
// which is its slots for each unit of its robots' weight. Weight counts only toward slots that
// those robots can use.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/fading_mean.h"
#include "relay/robots/fleet.h"
#include "relay/scheduler/homes.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// What an elastic pool should have, by the version that robots are pinned to. Robots for which
// there is no server at all ask for one slot, since nothing shows yet how many they need.
std::map<std::string, double> slots_wanted(Instant now, const Fleet& fleet, const Pool& pool);
// Likewise, for the robots whose frames only a pool's replicas take.
std::map<std::string, double> replica_slots_wanted(Instant now, const Fleet& fleet,
                                                   const Pool& pool);

class Demand {
 public:
  void weigh(Instant now, const Fleet& fleet, const Pool& pool);
  void on_offer(ServerLink& server);
  void describe(const Pool& pool, const ServerLink& server, wire::Need& need) const;
  // The slots that would keep all of its robots driving.
  [[nodiscard]] double wanted() const { return all_.wanted(); }
  // This relay's part of its site's.
  [[nodiscard]] wire::SiteNeed site_need(Instant now, const Pool& pool) const;
  // The slots that fall to the robot, if all that want plans have theirs by weight. It is at least
  // half of those that nobody needs.
  [[nodiscard]] double share_of(const RobotLink& robot, const Pool& pool) const;

 private:
  struct Claim {
    double weight = 0;
    double pull = 0;  // Their weight, less what would only bring a robot slots beyond its use.
    double robots = 0;
    int tried = 0;        // Those whose fallback it only is, and for which it has been tried.
    double for_site = 0;  // The slots that its site asks for on their account.
    double slots = 0;     // That keep all of them driving, with some to spare.

    // The `rate` is the slots that each unit of weight now gets.
    void add(const RobotLink& robot, double need, double rate = 0);
    [[nodiscard]] double wanted() const;
    [[nodiscard]] bool is_worth_a_trade() const { return robots > tried; }
    // With `held` slots, when the slot that it would gain or lose is its `nth`.
    [[nodiscard]] double level(double held, double nth, double least_weight) const;
  };

  void choose_next_pin(Instant now, const Pool& pool);
  [[nodiscard]] bool is_unsuited(const ServerLink& server) const;
  // Its slots can drive none of the robots that want plans.
  [[nodiscard]] bool is_useless(Instant now, const ServerLink& server) const;
  // These two are of that version, or if it is empty, of all.
  [[nodiscard]] wire::SiteNeed count_loans(Instant now, const Pool& pool,
                                           const std::string& version) const;
  [[nodiscard]] wire::SiteNeed need_for(double wanted, Instant now, const Pool& pool,
                                        const std::string& version) const;
  [[nodiscard]] wire::SiteNeed plea_to(const Pool& pool, const ServerLink& server) const;
  [[nodiscard]] bool is_worth_a_try(const ServerLink& server) const;

  // By version. A large site hears thousands of offers a second, and few of them move a slot.
  mutable std::map<std::string, wire::SiteNeed> loans_;
  Claim all_;
  Asks asks_;
  std::uint64_t useless_tiers_ = 0;  // A bit for each.
  // The servers' versions and inputs that no robot which wants plans could use.
  std::vector<std::pair<std::string, Inputs>> unsuited_;
  FadingMean<> in_line_;  // The share of its robots that stand for want of slots.
  double standing_by_ = 0;
  std::map<std::string, Claim> pinned_;
  bool stranded_ = false;  // As Probes::stranded().
  // Under a cap, pins may have to take turns at a slot.
  std::map<std::string, Instant> pin_served_;  // When each last had one.
  std::string next_pin_;                       // It may take another's last.
  Instant turn_ends_ = Instant::min();
  std::map<std::string, Claim> by_version_;  // That plans for them now. Empty stands for any.
};

}  // namespace leash::relay
