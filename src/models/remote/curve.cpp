#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/time.h"
#include "base/try.h"
#include "models/caller.h"
#include "models/inputs/inputs.h"
#include "models/models.h"

namespace leash::models {

Result<std::string> time_batches(const Config& config) {
  const std::unique_ptr<Client> client = make_client(config, {});
  Echoes echoes;
  Caller caller(config, *client, echoes);
  TRY(client->probe());
  TRY(caller.warm_up());
  std::vector<wire::Observation> frames;
  std::vector<std::string> points;
  for (std::size_t rows = 1; frames.size() < config.max_batch; rows *= 2) {
    while (frames.size() < std::min(rows, config.max_batch)) {
      frames.push_back(sample_observation(config, frames.size() + 1));
    }
    std::array<Duration, 5> times{};
    for (Duration& time : times) {
      const Instant start = io::system_clock().now();
      const server::ModelOutputs outputs = TRY(caller.answer(frames, config.warm_up_timeout));
      if (!outputs.back()) return tl::unexpected<Error>(outputs.back().error());
      time = io::system_clock().now() - start;
    }
    std::ranges::sort(times);
    const double tenths_of_ms = std::ceil(times[times.size() / 2] / 100.0us);
    points.push_back(fmt::format("{}={:g}", frames.size(), tenths_of_ms / 10));
  }
  return fmt::format("{}", fmt::join(points, ","));
}

}  // namespace leash::models
