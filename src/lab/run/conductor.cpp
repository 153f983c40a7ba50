#include "lab/run/conductor.h"

#include <algorithm>
#include <utility>

#include "lab/run/bare_timer.h"
#include "lab/run/fleet.h"
#include "lab/run/physics.h"
#include "lab/run/processors.h"
#include "lab/run/progress.h"
#include "lab/run/signals.h"

namespace leash::lab {
namespace {

// A robot gives its disk two seconds to take the end of its log.
constexpr Duration kShutdownPatience = 4s;
constexpr Duration kWakePeriod = 100ms;

class Conductor {
 public:
  Conductor(const Site& site, const Cast& cast, const RelayPorts& ports, records::Writer& records)
      : site_(site), cast_(cast), fleet_(site, cast, ports, records) {}

  Result<RunOutcome> conduct() {
    return start_equipment()
        .and_then([&] { return fleet_.open(); })
        .and_then([&] { return follow_scenario(); })
        .and_then([&] { return end_nodes(); })
        .and_then([&] { return end_witnesses(); })
        .map([&] { return RunOutcome{fleet_.crashes()}; });
  }

 private:
  struct Equipment {
    std::string name;
    Child child;
  };
  static constexpr std::size_t kWitnesses = 2;  // The first of the equipment. They keep records.

  Result<> start_equipment() {
    std::vector<Cast::Extra> all{{"physics", run_physics}, {"timer", run_bare_timer}};
    all.insert(all.end(), cast_.extras.begin(), cast_.extras.end());
    for (const Cast::Extra& extra : all) {
      auto child =
          Child::start("leash-" + extra.name, extra.name, [&] { return extra.main(site_); });
      if (!child) return tl::unexpected(child.error());
      equipment_.push_back({extra.name, std::move(*child)});
    }
    return {};
  }

  Result<> follow_scenario() {
    Progress progress(site_, fleet_);
    const Duration end = site_.scenario.end();
    for (Duration now = site_.clock.now(); now < end; now = site_.clock.now()) {
      if (Result<> followed = fleet_.follow_scenario(now); !followed) return followed;
      progress.show(now);
      if (Result<> waited = wait_until(std::min(fleet_.next_event(), end)); !waited) return waited;
    }
    return {};
  }

  Result<> end_nodes() {
    fleet_.shut_down_robots();
    const Duration give_up = site_.clock.now() + kShutdownPatience;
    while (fleet_.running(wire::Role::kRobot) > 0 && site_.clock.now() < give_up) {
      if (Result<> waited = wait_until(give_up); !waited) return waited;
    }
    fleet_.kill_all();
    // The record should show the bases of killed robots coming to rest.
    site_.clock.sleep_until(site_.clock.now() + guard::kStopWithin + guard::kCommandLife);
    return {};
  }

  Result<> end_witnesses() {
    for (Equipment& witness : std::span(equipment_).first(kWitnesses)) {
      witness.child.signal(SIGTERM);
      if (const Ending ending = witness.child.wait(); !ending.clean()) return lost(witness, ending);
    }
    return {};
  }

  // It may return sooner.
  Result<> wait_until(Duration time) {
    const int signal = wait_for_signal({SIGCHLD, SIGINT, SIGTERM, SIGHUP},
                                       std::min(time - site_.clock.now(), kWakePeriod));
    if (signal == 0 || (signal == SIGHUP && is_ignored(SIGHUP))) return {};  // As under nohup.
    if (signal != SIGCHLD) {
      fleet_.kill_all();
      std::raise(signal);  // It waits until the rest has been cleared away.
      return fail("the run was interrupted");
    }
    fleet_.reap();
    for (auto next = equipment_.begin(); next != equipment_.end();) {
      const auto ending = next->child.poll();
      if (ending && next < equipment_.begin() + kWitnesses) return lost(*next, *ending);
      if (ending) {
        fmt::print(stderr, "The {} process {}. The run goes on.\n", next->name, ending->describe());
      }
      next = ending ? equipment_.erase(next) : std::next(next);
    }
    return {};
  }

  static tl::unexpected<Error> lost(const Equipment& equipment, const Ending& ending) {
    return fail("the run cannot be judged: its {} process {}", equipment.name, ending.describe());
  }

  const Site& site_;
  const Cast& cast_;
  std::vector<Equipment> equipment_;
  Fleet fleet_;
};

}  // namespace

Result<RunOutcome> conduct(const Site& site, const Cast& cast, const RelayPorts& ports) {
  auto records = records::Writer::open(site.dir, "run", records::Delivery::kAtOnce);
  if (!records) return tl::unexpected(records.error());
  const Precedence precedence;
  const BlockedSignals blocked{SIGCHLD, SIGINT, SIGTERM, SIGHUP};
  Result<RunOutcome> outcome = Conductor(site, cast, ports, *records).conduct();
  return records->close().and_then([&] { return outcome; });
}

}  // namespace leash::lab
