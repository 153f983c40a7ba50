// A robot's part in operators' orders: it keeps them, works out which bind it where it is, and
// puts those into effect and into the log.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "orders/carrier.h"
#include "orders/set.h"
#include "robot/pilot/pilot.h"
#include "robot/whereabouts.h"
#include "wire/transport/channel.h"

namespace leash::robot {

struct ObedienceOptions {
  orders::Store store;
  // Lets it change the robot's restraints, which are in force on its return.
  std::function<void(const std::function<void(orders::Set&)>&)> restrain;
  // The orders that bind the robot have changed. May be empty.
  std::function<void(const std::vector<wire::Order>&)> on_binding;
};

class Obedience {
 public:
  // `on_pin` is called when pin() or the Pilot's driver has changed.
  Obedience(ObedienceOptions options, Pilot& pilot, std::function<void(Instant)> on_pin);

  // Puts the saved orders into effect.
  void begin(Instant now) { select(now); }
  // Returns the answer to that relay.
  wire::Envelope on_news(Instant now, const wire::OrderNews& news);
  // With no fix, the robot is inside every area.
  void on_fix(Instant now, const std::optional<Fix>& fix);
  void on_report(const guard::Report& report, bool base_has_fault);
  // Tells the relay of a change that its next heartbeat would be late with.
  void tell(wire::Channel& relay);
  void fill(wire::OrderMark& mark) const;
  void fill(wire::Sight& sight) const;

  // It may enter an area with any tick.
  [[nodiscard]] bool drives_outside_an_area() const;
  // Some order for this robot has one.
  [[nodiscard]] bool knows_an_area() const;
  // One of those who have taken the robot over. Empty if nobody has.
  [[nodiscard]] const std::string& taker() const { return taker_; }
  // It takes the place of the robot's own.
  [[nodiscard]] const std::optional<Pin>& pin() const { return pin_; }

 private:
  void select(Instant now);
  void review(Instant now);
  void take(Instant now, const wire::Clearance& clearance);
  void log(Instant now, const std::vector<wire::Order>& orders);
  void restrain(orders::Set& set);
  [[nodiscard]] bool is_slowing() const;
  [[nodiscard]] const wire::Order* sole_takeover() const;

  ObedienceOptions options_;
  Pilot& pilot_;
  std::function<void(Instant)> on_pin_;
  orders::Carrier carrier_{options_.store};
  std::optional<Fix> fix_;
  std::vector<wire::Order> selected_;  // For this robot, somewhere.
  std::vector<wire::Order> binding_;   // Here.
  std::vector<orders::Id> outside_;    // The rest.
  // It has been clearly outside these, and no position since has been inside, or missing.
  std::vector<orders::Id> clear_of_;
  orders::Strictest strictest_;
  std::optional<Pin> pin_;
  std::string taker_;
  std::uint64_t fault_ = 0;
  orders::Id declined_{};  // The last clear that was for another place.
  guard::Report last_tick_;
  std::uint64_t changes_ = 0;  // Of `binding_`.
  std::tuple<std::uint64_t, bool, std::uint64_t> told_;
};

// Absent unless it is a hold or a limit.
std::optional<orders::Restraint> restraint_of(const wire::Order& order);

}  // namespace leash::robot
