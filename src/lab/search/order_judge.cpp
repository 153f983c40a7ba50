#include "lab/search/order_judge.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/time.h"
#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/read/reader.h"

namespace leash::search {
namespace {

using lab::FaultKind;
using lab::NodeIndex;
using Verb = lab::Order::Verb;

constexpr Duration kNotYet = Duration::max();
// For two sound nodes to link up and tell each other what they know.
constexpr Duration kTimeToTell = 4s;
constexpr Duration kTimeToReachEveryHub = 500ms;
constexpr Duration kTimeToBrake = 300ms;
constexpr Tick kTicksToSave = 1;

// What an operator did, and was told.
struct Told {
  const lab::Order* order = nullptr;
  std::string giver;
  std::string id;
  Duration given{};
  Duration confirmed = kNotYet;
  Duration lifting = kNotYet;
  Duration lifted = kNotYet;
  std::set<NodeIndex> savers;

  [[nodiscard]] bool stands(Duration at) const { return confirmed < at && at < lifting; }
  // The records have no positions, so an area counts only if it is a box around the whole floor.
  [[nodiscard]] bool binds_everywhere() const {
    const std::vector<double> floor{-1e4, -1e4, 1e4, -1e4, 1e4, 1e4, -1e4, 1e4};
    return order->area.empty() || order->area == floor;
  }
  [[nodiscard]] bool surely_binds(NodeIndex robot) const {
    return order->target.contains(robot) && !order->percent && binds_everywhere();
  }
};

// What a robot's log says of one spell.
struct Logged {
  BootId boot{};
  Duration from{};
  Tick after = 0;  // It began during this tick.
  Tick until = 0;  // The log shows that it lasted to this tick. A crash may have lost its end.
  std::map<std::string, log::Orders::Order> by_giver;
};

class OrdersInLog final : public log::Visitor {
 public:
  explicit OrdersInLog(const lab::Node& robot) : robot_(robot) {}

  void on_record(const log::Record& record) override {
    if (record.has_boot()) boot_ = record.boot();
    if (!record.has_boot() && !spells.empty()) spells.back().until = record.tick();
    if (!record.has_boot() && !record.has_orders()) return;
    const Instant at(Duration(boot_.tick_origin_us()) + (record.tick() + 1) * kTickPeriod - 1ms);
    Logged& spell =
        spells.emplace_back(Logged{BootId{boot_.id()}, robot_.clock.reaches(at), record.tick()});
    for (const auto& order : record.orders().orders()) spell.by_giver[order.by()] = order;
  }

  std::vector<Logged> spells;

 private:
  const lab::Node& robot_;
  log::Boot boot_;
};

class OrderJudge {
 public:
  explicit OrderJudge(const audit::Run& run) : run_(run), scenario_(run.scenario()) {
    for (const lab::Order& order : scenario_.orders) {
      const lab::Node& giver = scenario_.nodes[order.giver];
      told_.push_back({.order = &order, .giver = giver.name, .given = giver.start_at});
    }
    for (const records::Order& record : host().orders) {
      Told& told = *std::ranges::find(told_, record.giver, &Told::giver);
      if (record.event == records::Order::Event::kLifting) told.lifting = record.at;
      if (record.event == records::Order::Event::kLifted) told.lifted = record.at;
      if (record.event != records::Order::Event::kConfirmed) continue;
      told.id = record.id;
      told.confirmed = record.at;
      told.savers.insert(index_of(record.relay));
    }
  }

  Result<std::string> judge() {
    for (NodeIndex robot = 0; robot < scenario_.robot_count() && failure_.empty(); ++robot) {
      const lab::Node& node = scenario_.nodes[robot];
      OrdersInLog log(node);
      for (const std::filesystem::path& folder : run_.log_folders(node.name)) {
        const auto disk = TRY(io::open_disk(folder));
        TRY(log::Reader(*disk, log).read_on());
      }
      const records::RobotRecords records = TRY(run_.reader().read(node.name));
      for (const Told& told : told_) {
        const Case one{robot, told, records, log.spells};
        check_only_a_lift_ends_it(one);
        check_plans(one);
        check_motors(one);
        check_the_end(one);
      }
    }
    return failure_;
  }

 private:
  struct Case {
    NodeIndex robot;
    const Told& told;
    const records::RobotRecords& records;
    const std::vector<Logged>& spells;

    // Null unless the robot surely had the order so long before that row.
    [[nodiscard]] const log::Orders::Order* logged(const records::Motor& row,
                                                   Duration before = 0s) const {
      const log::Orders::Order* found = nullptr;
      const Tick tick = row.tick - before / kTickPeriod;
      for (const Logged& spell : spells) {
        if (spell.boot != row.boot || spell.after > tick) continue;
        const auto order = spell.by_giver.find(told.giver);
        // A record of this very tick may have come before its command, or after it.
        const bool lifts = order == spell.by_giver.end() && row.at >= told.lifting;
        if (spell.after == tick && !lifts) continue;
        const bool may_be_lifted = tick > spell.until && row.at >= told.lifting;
        found = order == spell.by_giver.end() || may_be_lifted ? nullptr : &order->second;
      }
      return found;
    }
    template <typename Record>
    static const Record* find(const std::vector<Record>& all, const auto& of) {
      const auto found = std::ranges::find_if(
          all, [&](const Record& one) { return one.frame == of.frame && one.boot == of.boot; });
      return found == all.end() ? nullptr : &*found;
    }
  };

  [[nodiscard]] const records::HostRecords& host() const { return run_.reader().hosts().front(); }
  [[nodiscard]] NodeIndex index_of(const std::string& node) const {
    return scenario_.find(node).value_or(0);
  }

  void expect(bool holds, const Case& one, Duration at, std::string_view kind) {
    if (holds || !failure_.empty()) return;
    failure_ = fmt::format("{}: {} at {:.3f} s, under the order of {}", kind,
                           scenario_.nodes[one.robot].name, to_seconds(at), one.told.giver);
  }

  [[nodiscard]] bool was_wiped(NodeIndex node, audit::Span span) const {
    return std::ranges::any_of(host().faults, [&](const records::Fault& fault) {
      return fault.kind == name_of(FaultKind::kWipe) && !fault.undone && span.contains(fault.at) &&
             fault.node == scenario_.nodes[node].name;
    });
  }

  // Whether no fault touched either node, or the link between them, in that span.
  [[nodiscard]] bool were_sound(NodeIndex a, NodeIndex b, audit::Span span) const {
    if (std::max(scenario_.nodes[a].start_at, scenario_.nodes[b].start_at) > span.from)
      return false;
    return std::ranges::none_of(scenario_.faults, [&](const lab::Fault& fault) {
      const bool ends = fault.lasts && fault.every == 0s;
      const auto strikes = [&](NodeIndex one, NodeIndex other) {
        return fault.target.contains(one) &&
               (fault.kind != FaultKind::kCut || fault.from.contains(other));
      };
      return span.touches({fault.at, ends ? fault.at + *fault.lasts : kNotYet}) &&
             (strikes_medium(fault.kind) || strikes(a, b) || strikes(b, a));
    });
  }

  // A relay must know a confirmed order if it has saved it, or has returned since. One that ran on
  // without it was cut off, and the operator was told so. One that returns is excused only if no
  // relay that saved the order was in its reach, and the plan's server had not been told either.
  [[nodiscard]] bool had_to_know(const Case& one, const records::Plan& plan) const {
    const Told& told = one.told;
    const NodeIndex relay = index_of(plan.relay);
    const auto corrupts = [&](const lab::Fault& fault) {
      return fault.kind == FaultKind::kMisbehave && fault.target.contains(relay);
    };
    if (!told.stands(plan.at) || std::ranges::any_of(scenario_.faults, corrupts)) return false;
    const auto kept_it = [&](NodeIndex node) { return !was_wiped(node, {told.given, plan.at}); };
    if (told.savers.contains(relay) && kept_it(relay)) return true;
    // No hub steers through a confirmed order, even if it is cut off.
    if (!scenario_.identity(one.robot).site.empty() &&
        std::ranges::count(told.savers, false, kept_it) <= 1) {
      return plan.at > told.confirmed + kTimeToReachEveryHub;
    }
    const std::vector<Duration>& starts = run_.history(plan.relay).starts;
    const Duration returned = *std::prev(std::ranges::upper_bound(starts, plan.at));
    if (returned < told.confirmed) return false;
    const records::Answer* answer = Case::find(one.records.answers, plan);
    const NodeIndex server = answer == nullptr ? relay : index_of(answer->server);
    const audit::Span telling{std::max(0us, told.confirmed - kTimeToTell), told.confirmed + 1s};
    return std::ranges::any_of(told.savers, [&](NodeIndex saver) {
      return (kept_it(saver) && were_sound(saver, relay, {returned + 1us, plan.at})) ||
             (kept_it(server) && scenario_.relays.nodes.size() <= 4 &&
              were_sound(saver, server, telling));
    });
  }

  // Whether the robot must still know, in that boot, what it knew in an earlier spell.
  [[nodiscard]] bool remembers(const Case& one, const Logged& spell, BootId boot,
                               Duration at) const {
    return spell.boot == boot || (spell.from < at && spell.until > spell.after + kTicksToSave &&
                                  !was_wiped(one.robot, {spell.from, at}));
  }

  void check_only_a_lift_ends_it(const Case& one) {
    const Logged* last = nullptr;
    const Logged* ended = nullptr;
    for (const Logged& spell : one.spells) {
      const bool same_boot = last != nullptr && last->boot == spell.boot;
      const bool has = spell.by_giver.contains(one.told.giver);
      const bool drops = same_boot && last->by_giver.contains(one.told.giver) && !has;
      last = &spell;
      expect(!has || one.told.order->target.contains(one.robot), one, spell.from,
             "another's order");
      if (!one.told.binds_everywhere()) continue;
      if (drops) ended = &spell;
      expect(!drops || spell.from + 2ms >= one.told.lifting, one, spell.from,
             "order ended with no lift");
      expect(!has || ended == nullptr || !remembers(one, *ended, spell.boot, spell.from), one,
             spell.from, "lifted order came back");
    }
  }

  void check_plans(const Case& one) {
    if (one.told.order->verb != Verb::kHold || !one.told.surely_binds(one.robot)) return;
    for (const records::Plan& plan : one.records.plans) {
      expect(!had_to_know(one, plan), one, plan.at, "plan for a held robot");
    }
  }

  void check_motors(const Case& one) {
    const Told& told = one.told;
    const records::Motor* last = nullptr;
    const records::Motor* planned = nullptr;
    const records::Motor* unbound = nullptr;  // The last plan that drove without the order.
    for (const records::Motor& row : one.records.motors) {
      if (row.source == records::Source::kWatchdog || row.discarded || row.between_ticks) continue;
      const bool is_bound = one.logged(row) != nullptr;
      if (last != nullptr && is_bound) check_obedience(one, *last, row, unbound);
      last = &row;
      if (row.source != records::Source::kPlan) continue;
      if (!is_bound) unbound = &row;
      const bool starts =
          planned == nullptr || planned->boot != row.boot || planned->frame != row.frame;
      planned = &row;
      if (!starts || !told.binds_everywhere() || row.at >= told.lifting) continue;
      const auto had_it = [&](const Logged& spell) {
        return spell.boot != row.boot && spell.by_giver.contains(told.giver) &&
               remembers(one, spell, row.boot, row.at);
      };
      expect(one.logged(row) != nullptr || std::ranges::none_of(one.spells, had_it), one, row.at,
             "a restart lifted the order");
      if (told.surely_binds(one.robot) && told.stands(row.at)) check_start(one, row);
    }
  }

  // From its next tick, a robot slows until it keeps to the order. An area may let go of a robot at
  // its edge, and bind it again a few ticks later.
  void check_obedience(const Case& one, const records::Motor& last, const records::Motor& row,
                       const records::Motor* unbound) {
    const lab::Order& order = *one.told.order;
    const bool may_be_braking = one.logged(row, kTimeToBrake) == nullptr ||
                                (unbound != nullptr && unbound->boot == row.boot &&
                                 row.tick - unbound->tick <= kTimeToBrake / kTickPeriod);
    const bool is_planned = row.source == records::Source::kPlan;
    const auto um_s = std::abs(row.velocity.linear_um_s);
    if (order.verb == Verb::kHold) {
      expect(!is_planned && (row.velocity == Velocity{} || may_be_braking), one, row.at,
             "hold ignored");
    } else if (order.verb == Verb::kLimit && um_s > order.to_um_s) {
      expect(may_be_braking && um_s < std::abs(last.velocity.linear_um_s), one, row.at,
             "limit ignored");
    }
  }

  void check_start(const Case& one, const records::Motor& row) {
    const Told& told = one.told;
    const records::Plan* plan = Case::find(one.records.plans, row);
    if (plan == nullptr || !had_to_know(one, *plan)) return;
    const log::Orders::Order* logged = one.logged(row);
    expect(logged != nullptr, one, row.at, "drove before it had the order");
    if (logged == nullptr) return;
    expect(logged->id() == told.id && !logged->why().empty(), one, row.at, "order logged wrongly");
    const auto may_outrank = [&](const Told& other) {
      return &other != &told && other.order->verb == Verb::kModel && other.given >= told.given;
    };
    if (told.order->verb != Verb::kModel || std::ranges::any_of(told_, may_outrank)) return;
    const auto is_allowed = [&](const records::Answer& answer) {
      return answer.boot == row.boot && answer.frame == row.frame &&
             (answer.model_version == told.order->model_version ||
              answer.model_version == told.order->fallback_version);
    };
    // No order for a model binds a person. The audit checks that the command was that person's.
    if (Case::find(one.records.commands, row) && !Case::find(one.records.answers, row)) return;
    expect(std::ranges::any_of(one.records.answers, is_allowed), one, row.at, "model ignored");
  }

  // Once all has been calm for a while, each robot has exactly the orders that stand.
  void check_the_end(const Case& one) {
    const Told& told = one.told;
    const Duration calm = scenario_.end() - 2 * kTimeToTell;
    const auto lingers = [&](const lab::Fault& fault) {
      return !fault.lasts || fault.every > 0s || fault.at + *fault.lasts > calm;
    };
    if (one.spells.empty() || one.spells.front().from > calm ||
        std::ranges::any_of(scenario_.faults, lingers)) {
      return;
    }
    const bool has = one.spells.back().by_giver.contains(told.giver);
    const auto wiped = [&](NodeIndex relay) { return was_wiped(relay, {told.given, kNotYet}); };
    std::size_t disks_lost = 0;
    for (NodeIndex relay = scenario_.relays.nodes.first; relay < scenario_.relays.nodes.end;
         ++relay) {
      disks_lost += wiped(relay) ? 1 : 0;
    }
    if (disks_lost > (told.savers.size() > 1 ? 1 : 0)) return;
    expect(!has || told.lifted > calm, one, scenario_.end(), "lifted order still stands");
    const bool stands = told.confirmed < calm && told.lifting == kNotYet;
    expect(has || !stands || !told.surely_binds(one.robot), one, scenario_.end(), "order lost");
  }

  const audit::Run& run_;
  const lab::Scenario& scenario_;
  std::vector<Told> told_;
  std::string failure_;
};

}  // namespace

Result<std::string> judge_orders(const audit::Run& run) {
  return run.scenario().orders.empty() ? "" : OrderJudge(run).judge();
}

}  // namespace leash::search
