#include "leash/base_test.h"

#include "bases/bench_terminal.h"
#include "io/disk/descriptor.h"
#include "library/motors.h"

namespace leash {

using BaseKind = guard::BaseContract::Kind;

struct BaseTest::Parts {
  Parts(Setup given, BaseKind of_base) : setup(std::move(given)), kind(of_base) {}

  const Setup setup;
  const BaseKind kind;
  bases::BenchOdometry odometry;
};

BaseTest::BaseTest(const std::filesystem::path& config, MotorBase& base)
    : parts_(std::make_unique<Parts>(
          Setup{or_throw(host::load_config(config, host::read_deadline_robot_config)), &base},
          BaseKind::kTimeout)) {}

BaseTest::BaseTest(const std::filesystem::path& config, DeadlineMotorBase& base)
    : parts_(std::make_unique<Parts>(set_up(config, base), BaseKind::kDeadlines)) {}

BaseTest::BaseTest(const std::filesystem::path& config, const NativeBase& base)
    : parts_(std::make_unique<Parts>(set_up(config, *base.recipe_, /*is_measured=*/false),
                                     kind_of(*base.recipe_))) {}

BaseTest::~BaseTest() = default;

void BaseTest::add_odometry(RobotClock::time_point measured, double linear_m_s,
                            double angular_rad_s) {
  if (parts_->setup.keeper) return;
  if (const auto& base = parts_->setup.descriptor) {
    base->add_odometry(measured, linear_m_s, angular_rad_s);
  }
  parts_->odometry.add(Instant(measured.time_since_epoch()), RobotClock::now() - measured,
                       linear_m_s, angular_rad_s);
}

std::string BaseTest::run(int trials) {
  const host::RobotConfig& config = parts_->setup.config;
  io::fill_standard_descriptors();
  io::Loop loop;
  Motors motors(loop, parts_->setup, {}, [&](const bases::Reckoning& now) {
    parts_->odometry.add(now.measured, 0us, now.linear_m_s, now.angular_rad_s);
  });
  return or_throw(bases::run_bench_test_at_terminal(
      loop, motors, parts_->odometry, {config.options.limits, parts_->kind}, trials, config));
}

}  // namespace leash
