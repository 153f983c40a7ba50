// Why a robot's log says that each lease ended, against the motors and the faults that were made.
#include "audit/doctor.h"
#include "base/random.h"
#include "io/disk/posix_disk.h"
#include "lab/audit/run.h"
#include "lab/sim/simulate.h"
#include "log/hindrance.h"
#include "log/inspect/moment.h"

namespace leash::audit {
namespace {

using log::Hindrance;
using testing::HasSubstr;
using testing::Not;

struct Trouble {
  const char* fault;
  Hindrance::Reason reason;
};

constexpr auto kTroubles = std::to_array<Trouble>({
    {"kind = 'camera_stall', target = 'pickers'", Hindrance::CAMERA_SILENT},
    {"kind = 'disk_full', target = 'pickers'", Hindrance::LOG_FAILED},
    {"kind = 'disk_stall', target = 'pickers'", Hindrance::LOG_STALLED},
    {"kind = 'kill', target = 'relays'", Hindrance::NO_RELAY},
    {"kind = 'cut', target = 'pickers'", Hindrance::NO_RELAY},
    {"kind = 'kill', target = 'pool'", Hindrance::NO_SERVERS},
    {"kind = 'wrong_plans', target = 'pool'", Hindrance::OVER_LIMITS},
});

bool is_leased(const records::Motor& row) { return row.source == records::Source::kPlan; }

class Causes : public testing::TestWithParam<int> {
 protected:
  struct Strike {
    const Trouble* trouble;
    Span span;
  };

  // One fault at a time, at any moment of a lease, with time to recover between.
  void live(Duration expiry) {
    Random random(GetParam());
    std::string faults;
    Duration at = 5s;
    for (std::size_t i = 0; i < 3 * kTroubles.size(); ++i) {
      const Trouble& trouble = kTroubles[i % kTroubles.size()];
      const Duration length = (4000 + random() % 2000) * 1ms;
      faults += fmt::format("{{{}, at_s = {}, for_s = {}}},", trouble.fault, to_seconds(at),
                            to_seconds(length));
      strikes.push_back({&trouble, {at, at + length}});
      at += length + (8000 + random() % 2000) * 1ms;
    }
    const std::string text = fmt::format(
        "seed = {}\nwarmup_s = 0\nduration_s = {}\nfaults = [{}]\nlimits.expire_after_ms = {}\n"
        "relays.count = 1\nrobots = {{count = 1, frame_kb = 1, trip_m = [900, 900]}}\n"
        "servers.count = 3",
        GetParam(), at / 1s, faults, expiry / 1ms);
    or_throw(sim::simulate(or_throw(lab::parse_scenario(text)), folder.path()));
  }

  log::rig::ScratchFolder folder;
  std::vector<Strike> strikes;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Causes, testing::Range(0, 4));

TEST_P(Causes, ARelayCameraOrDiskIsBlamedOnlyForLeasesThatItEnded) {
  live(GetParam() % 2 == 0 ? 500ms : 1500ms);
  const auto run = or_throw(audit::Run::open({folder.path()}));
  const std::vector<records::Motor> motors = or_throw(run.reader().read("pickers:0")).motors;
  const auto disk = or_throw(io::open_disk(run.log_folders("pickers:0").at(0)));
  const std::vector<log::BootIndex> boots = or_throw(log::index_boots(*disk));
  const WallTime tick_zero = boots.at(0).begins().value_or(WallTime());
  for (const auto& [trouble, span] : strikes) {
    SCOPED_TRACE(fmt::format("{} from {} s", trouble->fault, to_seconds(span.from)));
    const std::string its_words(log::describe(trouble->reason));
    int stands = 0;
    for (auto end = motors.begin() + 1; end != motors.end(); ++end) {
      if (end->at < span.from - 2s || end->at > span.from + 2s) continue;
      if (!is_leased(end[-1]) || is_leased(*end)) continue;
      const WallTime time = tick_zero + end->tick * kTickPeriod + 10ms;
      const log::Moment moment = or_throw(log::find_moments(*disk, boots, time)).at(0);
      const std::string why = moment.stop.value_or(log::Stop()).why;
      for (const Trouble& any : kTroubles) {
        if (any.reason == trouble->reason && end->at >= span.from) continue;
        EXPECT_THAT(why, Not(HasSubstr(fmt::format("came: {}", log::describe(any.reason)))));
      }
      const auto next = std::find_if(end, motors.end(), is_leased);
      ASSERT_NE(next, motors.end()) << "it never drove on";
      if (next->at < span.to) continue;
      ++stands;
      // A fault that began later than this may have kept no plan away yet.
      if (end->at >= span.from + 600ms) {
        EXPECT_THAT(why, HasSubstr(its_words));
      }
      const log::Moment later = or_throw(log::find_moments(*disk, boots, time + 2s)).at(0);
      EXPECT_THAT(log::explain(later), HasSubstr(its_words));
    }
    EXPECT_EQ(stands, 1);
  }
}

}  // namespace
}  // namespace leash::audit
