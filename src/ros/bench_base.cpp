#include "ros/bench_base.h"

#include "bases/bench_terminal.h"
#include "bases/deployed_keeper.h"
#include "ros/base.h"
#include "ros/bridge.h"
#include "ros/connection.h"
#include "ros/stamp_clock.h"

namespace leash::ros {

Result<std::string> test_base(const BridgeConfig& config, int trials) {
  using enum guard::BaseContract::Kind;
  const guard::Limits& limits = config.robot.options.limits;
  const Settings& ros = config.ros;
  io::Loop loop;
  bases::BenchOdometry odometry;
  const auto test = [&](host::MotorBase& base, guard::BaseContract::Kind kind) {
    return bases::run_bench_test_at_terminal(
        loop, base, odometry, {limits, kind, ros.stamp_timeout}, trials, config.robot);
  };

  std::unique_ptr<bases::DeployedKeeper> keeper;
  if (config.keeper) {
    keeper = std::make_unique<bases::DeployedKeeper>(
        loop, *config.keeper, limits, host::Voice{}, [&](const bases::Reckoning& now) {
          odometry.add(now.measured, 0us, now.linear_m_s, now.angular_rad_s);
        });
  }
  Base base(loop.clock(), config, keeper ? &keeper->base() : nullptr);
  base.allow_until(kNever);
  StampClock stamps(loop.clock());
  Stillness stillness({ros.rest_m_s, ros.rest_rad_s}, limits);
  std::optional<Introducer> introducer;
  if (ros.discovery != Discovery::kSubnet) introducer.emplace(loop, ros.reach());
  Participant dds(loop.clock(), ros.reach(),
                  {.introducer = introducer ? std::optional(introducer->port()) : std::nullopt});
  const auto on_stop = [&](const Bool& stop, Origin) {
    if (stop.data) base.stop(log::Hindrance::LOCAL_STOP);
  };
  for (const QosLevel delivery : {QosLevel::kBestEffort, QosLevel::kLatched}) {
    for (const std::string& topic : ros.stops) dds.read(topic, kBool, delivery, on_stop);
    dds.read(ros.hold, kBool, delivery, on_stop);
    dds.read(ros.speed_limit, kSpeedLimit, delivery, [&](const SpeedLimit& limit, Origin) {
      if (m_s_of(limit, limits) * 1e6 + 1 >= limits.linear.max_per_s) return;
      base.stop(log::Hindrance::LOCAL_STOP);
    });
  }
  if (keeper) return test(base, kKeeper);

  dds.read(ros.odometry, kOdometry, QosLevel::kBestEffort,
           [&](const Odometry& read, Origin origin) {
             base.hear_odometry(origin.alive_at(loop.clock().now()));
             const Speeds speeds{read.twist.twist.linear.x, read.twist.twist.angular.z};
             if (const std::optional<Instant> measured = stamps.convert(stamp_of(read.header))) {
               odometry.add(*measured, loop.clock().now() - *measured, speeds.linear_m_s,
                            speeds.angular_rad_s);
               base.set_odometry(*measured, speeds, stillness.add(*measured, speeds));
             }
           });
  const TopicWriter commands = open_commands(dds, ros);
  base.set_writer(&commands);
  Result<std::string> lines = test(base, ros.stamp_timeout > 0ms ? kStamped : kTimeout);
  base.finish();
  return lines;
}

}  // namespace leash::ros
