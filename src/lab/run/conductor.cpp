// Leads one machine's processes from the start of a run to its end.
#include <unistd.h>

#include <algorithm>

#include "base/time.h"
#include "base/try.h"
#include "host/signals_blocked.h"
#include "lab/run/process/processors.h"
#include "lab/run/process/signals.h"
#include "lab/run/run.h"
#include "lab/run/supervisor.h"

namespace leash::lab {
namespace {

// A robot gives its disk two seconds to take the end of its log.
constexpr Duration kShutdownPatience = 4s;
constexpr Duration kWakePeriod = 100ms;
constexpr const char* kClearLine = "\r\x1b[K";

// Tells how a run is going, on standard error. A terminal gets one line that is kept current, and a
// file gets a line every ten seconds. Both get a line for each fault and crash.
class ProgressLine {
 public:
  ProgressLine(const Site& site, const Supervisor& supervisor)
      : site_(site), supervisor_(supervisor) {}
  ~ProgressLine() { std::fputs(terminal_ ? kClearLine : "", stderr); }

  void show(Duration time) {
    const Scenario& scenario = site_.scenario;
    for (; faults_told_ < scenario.timeline.size(); ++faults_told_) {
      const FaultEvent& event = scenario.timeline[faults_told_];
      if (event.at > time) break;
      const Fault& fault = scenario.faults[event.fault];
      say(fmt::format("{:6.1f} s  {}{} {}", to_seconds(event.at), event.made ? "" : "end of ",
                      name_of(fault.kind), fault.target_name));
    }
    while (crashes_told_ < supervisor_.crashes().size())
      say(supervisor_.crashes()[crashes_told_++]);

    if (time < next_status_) return;
    const Duration period = terminal_ ? 200ms : 10s;
    next_status_ = (time / period + 1) * period;
    const Floor& floor = *site_.floor;
    const std::string status = fmt::format(
        "{:6.1f} s of {:.0f}  {} of {} robots moving  {:.0f} m  {} relays  {} servers",
        to_seconds(time), to_seconds(scenario.end()), floor.moving.load(), floor.wanting.load(),
        static_cast<double>(floor.advanced_um) / 1e6, supervisor_.running(wire::Role::kRelay),
        supervisor_.running(wire::Role::kServer));
    fmt::print(stderr, "{}", terminal_ ? kClearLine + status : status + "\n");
  }

 private:
  void say(const std::string& line) const {
    fmt::print(stderr, "{}", (terminal_ ? kClearLine : "") + line + "\n");
  }

  const Site& site_;
  const Supervisor& supervisor_;
  const bool terminal_ = isatty(STDERR_FILENO) != 0;
  Duration next_status_ = 1s;
  std::size_t faults_told_ = site_.checkpoint->faults_followed;
  std::size_t crashes_told_ = 0;
};

class Conductor {
 public:
  Conductor(const Site& site, const Cast& cast, records::Writer& records)
      : site_(site), cast_(cast), supervisor_(site, cast, records) {}

  Result<RunOutcome> conduct() {
    TRY(start_equipment());
    TRY(supervisor_.open());
    TRY(follow_scenario());
    TRY(end_nodes());
    TRY(end_witnesses());
    return RunOutcome{supervisor_.crashes()};
  }

 private:
  struct Equipment {
    std::string name;
    Child child;
  };

  Result<> start_equipment() {
    std::vector<Cast::Extra> all{{"physics", run_physics}, {"timer", run_bare_timer}};
    for (const auto& [index, socket] : site_.carriers.sockets) {
      all.push_back(
          {"carrier", [part = index](const Site& site) { return run_carrier(site, part); }});
    }
    witnesses_ = std::ssize(all);
    all.insert(all.end(), cast_.extras.begin(), cast_.extras.end());
    for (const Cast::Extra& extra : all) {
      const auto main = [&] { return extra.main(site_); };
      equipment_.push_back(
          {extra.name, TRY(Child::start("leash-" + extra.name, extra.name, main))});
    }
    return {};
  }

  Result<> follow_scenario() {
    ProgressLine progress(site_, supervisor_);
    const Duration end = site_.scenario.end();
    for (Duration now = site_.clock.now(); now < end; now = site_.clock.now()) {
      TRY(supervisor_.follow_scenario(now));
      progress.show(now);
      TRY(wait_until(std::min(supervisor_.next_event(), end)));
    }
    return {};
  }

  Result<> end_nodes() {
    supervisor_.shut_down_robots();
    const Duration give_up = site_.clock.now() + kShutdownPatience;
    while (supervisor_.running(wire::Role::kRobot) > 0 && site_.clock.now() < give_up) {
      TRY(wait_until(give_up));
    }
    supervisor_.kill_all();
    // The record should show the bases of killed robots coming to rest.
    site_.clock.sleep_until(site_.clock.now() + guard::kStopWithin + guard::kCommandLife);
    return {};
  }

  Result<> end_witnesses() {
    for (Equipment& witness : std::span(equipment_).first(witnesses_)) {
      witness.child.signal(SIGTERM);
      if (const ExitStatus ending = witness.child.wait_unless_stopped(); !ending.clean())
        return lost(witness, ending);
    }
    return {};
  }

  // It may return sooner.
  Result<> wait_until(Duration time) {
    const int signal = wait_for_signal({SIGCHLD, SIGINT, SIGTERM, SIGHUP},
                                       std::min(time - site_.clock.now(), kWakePeriod));
    if (signal == 0 || (signal == SIGHUP && is_ignored(SIGHUP))) return {};  // As under nohup.
    if (signal != SIGCHLD) {
      supervisor_.kill_all();
      return fail("the run was interrupted");
    }
    supervisor_.reap();
    for (auto next = equipment_.begin(); next != equipment_.end();) {
      const auto ending = next->child.poll();
      if (ending && next < equipment_.begin() + witnesses_) return lost(*next, *ending);
      if (ending) {
        fmt::print(stderr, "The {} process {}. The run goes on.\n", next->name, ending->describe());
      }
      next = ending ? equipment_.erase(next) : std::next(next);
    }
    return {};
  }

  static tl::unexpected<Error> lost(const Equipment& equipment, const ExitStatus& ending) {
    return fail("the run cannot be judged: its {} process {}", equipment.name, ending.describe());
  }

  const Site& site_;
  const Cast& cast_;
  std::vector<Equipment> equipment_;
  std::ptrdiff_t witnesses_ = 0;  // The first of the equipment. They keep records.
  Supervisor supervisor_;
};

}  // namespace

Result<RunOutcome> conduct(const Site& site, const Cast& cast) {
  auto records = TRY(records::Writer::open(site.dir, "run", records::Buffering::kNone));
  const RealTimePriority priority;
  const host::SignalsBlocked blocked(signal_set({SIGCHLD, SIGINT, SIGTERM, SIGHUP}));
  Result<RunOutcome> outcome = Conductor(site, cast, records).conduct();
  return records.flush().and_then([&] { return outcome; });
}

}  // namespace leash::lab
