// The audit's rules for the blend and the renewal, held to records that were doctored to break
// them.
#include "audit/doctor.h"
#include "lab/audit/audit.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;

// Plans come so late that some only just join. Which delay does that depends on the pacing.
const std::string& late_plans() {
  static const std::string found = [] {
    for (int delay_ms = 135; delay_ms > 115; --delay_ms) {
      std::string fault =
          "expire_after_ms = 500\n[[faults]]\nat_s = 0\nkind = 'link'\ntarget = 'pickers'\n"
          "jitter_ms = 30\ndelay_ms = " +
          std::to_string(delay_ms);
      if (!std::ranges::all_of(Doctor(fault).robot().renewals, &Motor::discarded)) return fault;
    }
    throw std::runtime_error("no lease was renewed");
  }();
  return found;
}

// Every lease expires 4 ms or more into a tick, whichever frame it is for.
constexpr const char* kBlends = "expire_after_ms = 510\n";

std::vector<Motor>::iterator a_blend(Doctor& run) {
  auto& rows = run.robot().motors;
  for (auto row = rows.begin() + 1; row + 1 < rows.end(); ++row) {
    if (row[-1].source == Source::kPlan && row->source == Source::kBrake &&
        row[1].source == Source::kBrake &&
        row->velocity.linear_um_s > std::max(row[-1].velocity.linear_um_s - 70'000, 300'000)) {
      return row;
    }
  }
  throw std::runtime_error("no stop began with a blend");
}

Motor& a_renewal(Doctor& run) {
  return *std::ranges::find(run.robot().renewals, false, &Motor::discarded);
}

void age_frame(Doctor& run, FrameNumber frame, Duration by) {
  std::ranges::find(run.robot().frames, frame, &records::Frame::frame)->captured -= by;
}

TEST(Joins, TheTrueRecordsHaveBothAndBreakNothing) {
  Doctor blends(kBlends);
  Doctor renews(late_plans());
  EXPECT_NO_THROW(a_blend(blends));
  EXPECT_NO_THROW(a_renewal(renews));
  for (Doctor* run : {&blends, &renews}) {
    EXPECT_EQ(run->audit().broken_promises, 0);
    EXPECT_EQ(audit_logs({run->dir() / "logs"}).value().broken_promises, 0);
  }
}

TEST(Joins, ABlendThatIsFasterThanABrakeFromTheExpiry) {
  Doctor run(kBlends);
  a_blend(run)->velocity.linear_um_s += 10;
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
}

TEST(Joins, ABlendForLongerThanTheCameraAllows) {
  Doctor run(kBlends);
  age_frame(run, a_blend(run)->frame, 100us);
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
}

TEST(Joins, ASecondBlendInOneStop) {
  Doctor run(kBlends);
  const auto row = a_blend(run);
  row[1].velocity.linear_um_s = 2 * row->velocity.linear_um_s - row[-1].velocity.linear_um_s;
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
}

TEST(Joins, ABlendThatTheLogDoesNotState) {
  Doctor run(kBlends);
  run.change_log([](log::Record& record) {
    if (record.schedule().blend_us() > 0) record.mutable_schedule()->set_blend_us(1);
  });
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
  EXPECT_TRUE(breaks(audit_logs({run.dir() / "logs"}).value(), kStops, "at the full rate"));
}

TEST(Joins, ARenewalThatChangesTheSpeed) {
  Doctor run(late_plans());
  a_renewal(run).velocity.angular_urad_s += 1;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "does not repeat"));
}

TEST(Joins, ARenewalThatABrakingBaseTook) {
  Doctor run(late_plans());
  const Motor& row = a_renewal(run);
  std::ranges::find(run.robot().motors, row.tick - 1, &Motor::tick)->valid_until = row.sent - 5us;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "had begun to brake"));
}

TEST(Joins, ARenewalThatDrawsABrakeOut) {
  Doctor run(late_plans());
  const Tick before = a_renewal(run).tick - 1;
  std::ranges::find(run.robot().motors, before, &Motor::tick)->source = Source::kBrake;
  EXPECT_TRUE(breaks(run.audit(), kStops, "draws a brake out"));
}

TEST(Joins, ARenewalThatHoldsTooLong) {
  Doctor run(late_plans());
  a_renewal(run).valid_until += 1ms;
  EXPECT_TRUE(breaks(run.audit(), kStops, "holds past"));
}

TEST(Joins, ARenewalForThePlanThatIsEnding) {
  Doctor run(late_plans());
  Motor& row = a_renewal(run);
  row.frame = std::ranges::find(run.robot().motors, row.tick - 1, &Motor::tick)->frame;
  EXPECT_TRUE(breaks(run.audit(), kOrdered, "not for a newer plan"));
}

TEST(Joins, ARenewalForAStaleFrame) {
  Doctor run(late_plans());
  age_frame(run, a_renewal(run).frame, 400ms);
  EXPECT_TRUE(breaks(run.audit(), kFresh, "not covered by a fresh plan"));
}

TEST(Joins, ARenewalThatNoScheduleAllows) {
  Doctor run(late_plans());
  run.change_log([](log::Record& record) {
    if (record.has_schedule()) record.mutable_schedule()->clear_renews();
  });
  EXPECT_TRUE(breaks(run.audit(), kLogged, "a renewal is not in the log"));
}

TEST(Joins, OnlyAKeeperMayRepeatItsLastSpeedAndOnlyOnce) {
  for (const auto& [base, repeats] : {std::pair("deadlines", 1), std::pair("keeper", 2)}) {
    Doctor run("expire_after_ms = 500\n", base);
    const auto row = run.first(Source::kBrake, 3s);
    for (int i = 0; i < repeats; ++i) row[i].velocity = row[-1].velocity;
    EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate")) << base;
  }
}

TEST(Joins, AKeepersWheelsThatBrakeLaterThanTheExpiry) {
  Doctor run("expire_after_ms = 500\n", "keeper");
  const auto first = run.first(Source::kBrake, 3s);
  // Every change is still within the rates.
  for (auto row = first + 16; row > first + 1; --row) row->base_before = row[-2].base_before;
  first[1].base_before = first->base_before;
  EXPECT_TRUE(breaks(run.audit(), kStops, "the wheels still turned"));
}

}  // namespace
}  // namespace leash::audit
