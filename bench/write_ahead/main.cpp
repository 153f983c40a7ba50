// What writing ahead costs one robot on several disks, in virtual time. Every other frame is
// answered, after the fake model's usual time, and the expiry is 500 ms.
#include <fmt/core.h>

#include <cmath>
#include <functional>
#include <random>
#include <string_view>

#include "rig/piloted.h"

namespace leash {
namespace {

constexpr Duration kRun = 1000s;
constexpr Duration kFramePeriod = 133'333us;

double lognormal(Random& random, double median, double sigma) {
  return std::lognormal_distribution(std::log(median), sigma)(random);
}

void measure(std::string_view disk, const std::function<double(Random&)>& sync_ms) {
  Random model(1);
  Random noise(2);
  rig::Piloted piloted;
  piloted.robot.sync_time = [&] { return from_seconds(sync_ms(noise) / 1000); };
  for (Duration time{}; time < kRun; time += kFramePeriod) {
    piloted.board.after(from_seconds(0.008 + lognormal(model, 0.35, 0.12)),
                        [&, plan = piloted.plan(0s, {1'000'000, 0})] { piloted.offer(plan); });
    piloted.board.run_for(kFramePeriod);
  }
  const robot::Tally& tally = piloted.pilot.tally();
  const auto plans = static_cast<double>(piloted.robot.motors.frames().size());
  const auto files = piloted.robot.disk.list().value();
  double bytes = 0;
  for (const io::FileInfo& file : files) bytes += static_cast<double>(file.bytes);
  fmt::print("{:<28}{:>7.3f}{:>8.3f}{:>12.2f}{:>12.0f}\n", disk,
             static_cast<double>(tally.driven_um) / 1e6 / to_seconds(kRun),
             to_seconds(tally.fresh_ticks * kTickPeriod) / to_seconds(kRun),
             static_cast<double>(piloted.robot.synced.size()) / plans, bytes / plans);
}

}  // namespace
}  // namespace leash

int main() {  // NOLINT(bugprone-exception-escape)
  using leash::lognormal;
  using leash::measure;
  using leash::Random;
  fmt::print("{:<28}{:>7}{:>8}{:>12}{:>12}\n", "sync", "m/s", "fresh", "syncs/plan", "bytes/plan");
  for (const double ms : {0.0, 1.0, 10.0, 30.0, 50.0}) {
    measure(fmt::format("{} ms", ms), [ms](Random&) { return ms; });
  }
  measure("lognormal 3 ms, sigma 0.8", [](Random& r) { return lognormal(r, 3, 0.8); });
  measure("lognormal 15 ms, sigma 0.5", [](Random& r) { return lognormal(r, 15, 0.5); });
  measure("uniform 20 to 40 ms", [](Random& r) { return r.uniform(20, 40); });
  measure("5 ms, and 100 ms in 3%", [](Random& r) { return r.chance(0.03) ? 100 : 5; });
}
