#include "models/remote/curve.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/time.h"
#include "base/try.h"
#include "models/inputs/inputs.h"
#include "models/models.h"

namespace leash::models {

Result<Duration> time_calls(const Config& config, Caller& caller, std::size_t rows) {
  // A cache outlives this process, so the frames must differ from an earlier check's too.
  std::random_device device;
  std::uniform_int_distribution<std::size_t> samples(1, server::kFrameSeeds - 1);
  constexpr std::size_t kCalls = 5;
  constexpr int kMostFailures = 10;
  std::vector<Duration> times;
  for (int failures = 0; times.size() < kCalls;) {
    std::vector<wire::Observation> frames(rows);
    for (wire::Observation& frame : frames) {
      frame = sample_observation(config, samples(device));
      frame.set_instruction(config.instruction.warm_up);
    }
    const Instant start = io::system_clock().now();
    const server::ModelOutputs outputs = TRY(caller.answer(frames, config.warm_up_timeout));
    if (outputs.back()) {
      times.push_back(io::system_clock().now() - start);
    } else if (++failures == kMostFailures) {
      return tl::unexpected<Error>(outputs.back().error());
    }
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Result<std::string> time_batches(const Config& config) {
  const std::unique_ptr<Client> client = make_client(config, {});
  Echoes echoes;
  Caller caller(config, *client, echoes);
  TRY(client->probe());
  TRY(caller.warm_up());
  std::vector<std::string> points;
  for (std::size_t rows = 0; rows < config.max_batch;) {
    rows = std::clamp<std::size_t>(2 * rows, 1, config.max_batch);
    const double tenths_of_ms = std::ceil(TRY(time_calls(config, caller, rows)) / 100.0us);
    points.push_back(fmt::format("{}={:g}", rows, tenths_of_ms / 10));
  }
  return fmt::format("{}", fmt::join(points, ","));
}

}  // namespace leash::models
