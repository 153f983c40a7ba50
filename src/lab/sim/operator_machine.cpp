#include "lab/sim/operator_machine.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "orders/vendors.h"

namespace leash::sim {
namespace {

NodeIndex count_robots(const lab::Scenario& scenario, const std::string& site, lab::NodeRange of) {
  return std::ranges::count(std::views::iota(of.first, of.end), site,
                            [&](NodeIndex robot) { return scenario.identity(robot).site; });
}

}  // namespace

void OperatorMachine::boot() {
  const lab::Order& order = *std::ranges::find(shard_.scenario.orders, index_, &lab::Order::giver);
  drive(messenger_.emplace(seeds(order), port_));
  begin({.give = message_for(order)});
  if (order.lasts) lift_timer_.set(time() + *order.lasts);
}

// It keeps trying for as long as it takes.
void OperatorMachine::begin(orders::Errand errand) {
  errand.patience = shard_.scenario.end();
  messenger_->begin(now(), std::move(errand));
  busy_ = true;
  reschedule();
}

void OperatorMachine::lift() {
  wire::History::Entry entry;
  *entry.mutable_order() = messenger_->errand().give.value_or(wire::Order());
  *entry.mutable_lifted() = signature();
  if (!entry.order().has_id()) return lift_timer_.set(time() + 100ms);
  shard_.records.write(records::Order{time(), node_.name, records::Order::Event::kLifting});
  begin({.lift = entry});
}

void OperatorMachine::reschedule() {
  Machine::reschedule();
  if (!messenger_->done() || !std::exchange(busy_, false)) return;
  messenger_->hang_up();
  const std::vector<orders::Findings> sites = messenger_->findings();
  if (!std::ranges::all_of(sites, &orders::Findings::durable)) return;
  const orders::Errand& errand = messenger_->errand();
  const auto event =
      errand.give ? records::Order::Event::kConfirmed : records::Order::Event::kLifted;
  const std::string id = orders::id_text(errand.give ? *errand.give : errand.lift->order());
  for (const orders::Findings& site : sites) {
    for (const std::string& relay : site.relays_that_are(orders::Findings::Holder::SAVED)) {
      shard_.records.write(records::Order{time(), node_.name, event, id, relay});
    }
  }
}

orders::Seeds OperatorMachine::seeds(const lab::Order& order) const {
  const lab::Scenario& scenario = shard_.scenario;
  if (scenario.places.empty()) return {{"", first_relays()}};
  orders::Seeds seeds;
  for (NodeIndex relay = scenario.relays.nodes.first; relay < scenario.relays.nodes.end; ++relay) {
    seeds[scenario.places[scenario.nodes[relay].place].name].push_back(scenario.nodes[relay].name);
    for (const NodeIndex hub : scenario.first_hubs(relay))
      seeds[wire::kEstate].push_back(scenario.nodes[hub].name);
  }
  // One key of the estate is enough for customers' robots.
  if (count_robots(scenario, "", order.target) > 0) return seeds;
  return {{order.site.empty() ? wire::kEstate : "", seeds[wire::kEstate]}};
}

wire::Signature OperatorMachine::signature() const {
  wire::Signature signature;
  signature.set_by(node_.name);
  signature.set_why("the scenario says so");
  signature.set_unix_ms(time() / 1ms);
  return signature;
}

wire::Order OperatorMachine::message_for(const lab::Order& order) const {
  const lab::Scenario& scenario = shard_.scenario;
  wire::Order message;
  *message.mutable_given() = signature();
  // It has the vendor's key too, and one id must do for the estate and for each site.
  if (seeds(order).contains(wire::kEstate))
    message.mutable_id()->set_series(orders::kVendorsBit | static_cast<std::uint32_t>(index_));
  if (order.verb == lab::Order::Verb::kLimit) message.set_kind(wire::Order::LIMIT);
  if (order.verb == lab::Order::Verb::kModel) message.set_kind(wire::Order::MODEL);
  message.set_limit_um_s(order.to_um_s);
  message.set_version(order.model_version);
  message.set_fallback(order.fallback_version);
  message.set_rank(time().count());
  wire::Selection& robots = *message.mutable_robots();
  if (order.percent) robots.set_hundredths(std::lround(100 * *order.percent));
  for (const double value : order.area) robots.add_area(static_cast<float>(value));
  // It is for the hubs to keep a customer's order to its site.
  const NodeIndex all = scenario.robot_count();
  if (order.target.size() ==
      (order.site.empty() ? all : count_robots(scenario, order.site, {0, all})))
    return message;
  const lab::RobotGroup& group = scenario.robot_group(order.target.first);
  if (order.target.size() == group.nodes.size()) {
    const std::string first = scenario.identity(group.nodes.first).name;
    robots.add_names(first.substr(0, first.find(':')) + ":*");
    return message;
  }
  for (NodeIndex robot = order.target.first; robot < order.target.end; ++robot) {
    robots.add_names(scenario.identity(robot).name);
  }
  return message;
}

}  // namespace leash::sim
