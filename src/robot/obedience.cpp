#include "robot/obedience.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/random.h"
#include "wire/stamp.h"

namespace leash::robot {
namespace {

// An order binds a robot until that is so far outside its area. Otherwise a held robot whose
// position jitters on the edge would drive in fits.
constexpr double kClearlyOutsideM = 0.2;
constexpr int kMostIdsInMark = 16;
constexpr Duration kClearanceLasts = 1s;

// Each fault gets a new id, so an order that names this number can clear no later one.
std::uint64_t fault_in(const orders::Set& set) {
  std::uint64_t fault = 0;
  for (const orders::Restraint& one : set.all()) {
    if (one.key.source == orders::Source::kBase) fault = stable_hash(one.id, fault) | 1;
  }
  return fault;
}

}  // namespace

std::optional<orders::Restraint> restraint_of(const wire::Order& order) {
  if (!orders::restrains(order)) return {};
  const bool limits = orders::limits(order);
  const std::string about = fmt::format("{} by {}: {}", orders::id_text(order),
                                        orders::giver_of(order), order.given().why());
  const auto um_s = std::min<std::uint32_t>(limits ? order.limit_um_s() : 0, guard::kNoSpeedLimit);
  return orders::Restraint{
      {orders::Source::kOperator, limits ? orders::Effect::kLimit : orders::Effect::kHold, about},
      {.um_s = static_cast<std::int32_t>(um_s), .about = about}};
}

Obedience::Obedience(ObedienceOptions options, Pilot& pilot, std::function<void(Instant)> on_pin)
    : options_(std::move(options)), pilot_(pilot), on_pin_(std::move(on_pin)) {}

wire::Envelope Obedience::on_news(Instant now, const wire::OrderNews& news) {
  const std::uint64_t digest = carrier_.book({}).digest();
  wire::Envelope answer;
  *answer.mutable_order_news() = carrier_.take({}, news);
  if (carrier_.book({}).digest() != digest) select(now);
  if (news.has_clearance()) take(now, news.clearance());
  fill(*answer.mutable_order_news()->mutable_mark());
  return answer;
}

void Obedience::on_fix(Instant now, const std::optional<Fix>& fix) {
  if (std::exchange(fix_, fix) != fix) review(now);
}

bool Obedience::drives_outside_an_area() const {
  return !outside_.empty() && last_tick_.command && last_tick_.command->velocity.linear_um_s != 0;
}

bool Obedience::knows_an_area() const {
  return std::ranges::any_of(selected_,
                             [](const wire::Order& one) { return orders::has_area(one); });
}

void Obedience::on_report(const guard::Report& report, bool base_has_fault) {
  last_tick_ = report;
  if (base_has_fault || fault_ != 0) {
    options_.restrain([this](const orders::Set& set) { fault_ = fault_in(set); });
  }
}

void Obedience::select(Instant now) {
  selected_.clear();
  for (const wire::Order& order : carrier_.book({}).orders()) {
    if (orders::selects(order, pilot_.settings().robot)) selected_.push_back(order);
  }
  review(now);
}

void Obedience::review(Instant now) {
  const auto id = [](const wire::Order& order) { return orders::id_of(order); };
  const auto binds = [&](const wire::Order& order) {
    return !std::ranges::binary_search(outside_, id(order));
  };
  outside_.clear();
  const std::vector<orders::Id> was_clear_of = std::exchange(clear_of_, {});
  for (const wire::Order& order : selected_) {
    if (!fix_) break;
    const double outside_m = orders::metres_outside(order.robots(), fix_->position);
    const bool was_clear = std::ranges::binary_search(was_clear_of, id(order));
    if (outside_m <= (was_clear ? 0 : fix_->radius_m + kClearlyOutsideM)) continue;
    clear_of_.push_back(id(order));
    if (outside_m > fix_->radius_m) outside_.push_back(id(order));
  }
  auto here = std::views::filter(selected_, binds);
  if (std::ranges::equal(here, binding_, {}, id, id)) return;
  binding_ = std::vector(here.begin(), here.end());
  ++changes_;
  options_.restrain([this](orders::Set& set) { restrain(set); });
  log(now, binding_);
  if (options_.on_binding) options_.on_binding(binding_);

  const wire::Order* model = nullptr;
  taker_.clear();
  for (const wire::Order& order : binding_) {
    if (orders::takes_over(order, pilot_.settings().robot)) taker_ = order.given().by();
    if (order.kind() != wire::Order::MODEL) continue;
    if (model == nullptr || orders::overrides(order, *model)) model = &order;
  }
  const auto pin = model ? std::optional(Pin{model->version(), model->fallback()}) : std::nullopt;
  Driver driver;
  if (const wire::Order* takeover = sole_takeover())
    driver = {takeover->given().by(), static_cast<std::uint64_t>(id(*takeover))};
  const bool changes_hands = driver != pilot_.driver();
  if (changes_hands) pilot_.set_driver(now, std::move(driver));
  if (std::exchange(pin_, pin) != pin || changes_hands) on_pin_(now);
}

// Each takeover is a hold to every other, so two people never need to agree on who was first.
const wire::Order* Obedience::sole_takeover() const {
  const auto takes_it = [&](const wire::Order& order) {
    return orders::takes_over(order, pilot_.settings().robot);
  };
  if (std::ranges::count_if(binding_, takes_it) != 1) return nullptr;
  return &*std::ranges::find_if(binding_, takes_it);
}

void Obedience::take(Instant now, const wire::Clearance& clearance) {
  const Instant heard = wire::to_instant(clearance.heard_us());
  if (heard > now || heard < now - kClearanceLasts) return;
  const wire::Order& order = clearance.order();
  if (orders::has_area(order) && !fix_) return;
  if (fix_ && orders::metres_outside(order.robots(), fix_->position) > 0) {
    declined_ = orders::id_of(order);
    return;
  }
  bool cleared = false;
  options_.restrain([&](orders::Set& set) {
    cleared = clearance.fault() != 0 && fault_in(set) == clearance.fault();
    for (const orders::Restraint& one : std::vector(set.all())) {
      if (cleared && one.key.source == orders::Source::kBase) set.withdraw(one.key);
    }
    fault_ = fault_in(set);
  });
  if (!cleared) return;
  std::vector with_it = binding_;
  with_it.push_back(order);
  log(now, with_it);
  log(now, binding_);
}

void Obedience::log(Instant now, const std::vector<wire::Order>& orders) {
  log::Orders record;
  for (const wire::Order& order : orders) {
    log::Orders::Order& entry = *record.add_orders();
    entry.set_id(orders::id_text(order));
    entry.set_what(orders::describe_action(order));
    entry.set_by(orders::giver_of(order));
    entry.set_why(order.given().why());
  }
  pilot_.note_orders(now, std::move(record));
}

void Obedience::restrain(orders::Set& set) {
  strictest_ = {};
  std::vector<orders::Key> standing;
  const wire::Order* takeover = sole_takeover();
  for (const wire::Order& order : binding_) {
    if (auto restraint = restraint_of(order)) {
      if (&order == takeover) {
        restraint->key.effect = orders::Effect::kLimit;
        restraint->terms.um_s = static_cast<std::int32_t>(
            std::min<std::uint32_t>(order.takeover_um_s(), guard::kNoSpeedLimit));
      }
      set.keep(standing.emplace_back(restraint->key), true, restraint->terms);
      strictest_.add(*restraint);
    }
  }
  for (const orders::Restraint& one : std::vector(set.all())) {
    const bool ended =
        one.key.source == orders::Source::kOperator && std::ranges::count(standing, one.key) == 0;
    if (ended) set.withdraw(one.key);
  }
  fault_ = fault_in(set);
}

// Until a tick that knew of the restraints has kept to them.
bool Obedience::is_slowing() const {
  if (strictest_ == orders::Strictest{}) return false;
  if (!last_tick_.command) return true;
  const Velocity velocity = last_tick_.command->velocity;
  if (strictest_.held) return !last_tick_.local_stop || velocity != Velocity{};
  return std::max<std::int64_t>(last_tick_.speed_limit_um_s, magnitude(velocity.linear_um_s)) >
         strictest_.limit_um_s;
}

void Obedience::fill(wire::OrderMark& mark) const {
  carrier_.fill({}, mark);
  mark.set_held(strictest_.held);
  mark.set_slowing(is_slowing());
  mark.set_fault(fault_);
  if (fault_ != 0) mark.set_outside_of(static_cast<std::uint64_t>(declined_));
  if (selected_.empty()) return;
  wire::OrderMark::Binding& named = *mark.mutable_binding();
  for (const bool areas : {true, false}) {
    for (const wire::Order& order : binding_) {
      if (orders::has_area(order) != areas) continue;
      if (named.ids_size() == kMostIdsInMark) return named.set_more_areas(areas);
      named.add_ids(static_cast<std::uint64_t>(orders::id_of(order)));
    }
  }
}

void Obedience::fill(wire::Sight& sight) const {
  for (const wire::Order& order : binding_) {
    if (!orders::takes_over(order, pilot_.settings().robot)) continue;
    wire::Sight::Takeover& takeover = *sight.add_takeovers();
    takeover.set_id(static_cast<std::uint64_t>(orders::id_of(order)));
    takeover.set_by(order.given().by());
  }
}

void Obedience::tell(wire::Channel& relay) {
  const std::tuple news(changes_, is_slowing(), fault_);
  if (std::exchange(told_, news) == news) return;
  wire::Envelope message;
  fill(*message.mutable_order_news()->mutable_mark());
  relay.send(message);
}

}  // namespace leash::robot
