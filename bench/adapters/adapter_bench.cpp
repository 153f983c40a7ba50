// What an adapter adds to a call: the time from a server's handing over a frame until it has the
// answer of a model that takes no time. That includes the model's end of the protocol.
//
// With MODEL_URL set, that model takes the place of the built-in openpi. See instant_model.py.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "base/random.h"
#include "base/time.h"
#include "lab/serving/service.h"
#include "models/inputs/image.h"
#include "models/models.h"

namespace leash::models {
namespace {

// Waves under noise, so that every byte of the file has to be decoded.
std::string photograph(int width, int height, double noise) {
  Random random(1);
  std::string rgb;
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < 3 * width; ++x) {
      const double wave = std::sin(x * 0.02 + x % 3) * std::cos(y * 0.05);
      rgb += static_cast<char>(std::lround(128 + 60 * wave + random.uniform(-noise, noise)));
    }
  }
  return encode_jpeg(rgb, width, height);
}

class Waiter final : public server::ModelListener {
 public:
  void on_model_ready(Instant, const std::string&) override { loop.stop(); }
  void on_model_lost(Instant) override { std::abort(); }
  void on_model_done(Instant, server::CallId, server::ModelOutputs outputs) override {
    if (!outputs.front()) std::abort();
    loop.stop();
  }

  io::Loop loop;
};

void call(benchmark::State& state) {
  const auto protocol = state.range(0) == 0 ? Protocol::kOpenpi : Protocol::kKserve;
  const auto answer = [](const Tensors& inputs, const std::stop_token&) {
    const Shape& state_shape = inputs.at(1).shape;
    const std::size_t rows = state_shape.size() > 1 ? state_shape.front() : 1;
    Tensors reply{float_tensor("actions", {rows, 20, 2}, std::vector<float>(rows * 40)),
                  {"load_id", Type::kText, {1}, {}, {"1"}}};
    if (const auto id = find_tensor(inputs, "request_id")) reply.push_back(**id);
    return reply;
  };
  const auto model = lab::Listener::open(0, lab::session_for(protocol, {"1", answer})).value();
  const char* url = protocol == Protocol::kOpenpi ? secure_getenv("MODEL_URL") : nullptr;
  Config config{
      .url = parse_url(url != nullptr ? url : lab::served_url(protocol, model->port())).value()};
  config.image.pixels = static_cast<Pixels>(state.range(1));
  config.max_batch = state.range(3);

  const auto height = static_cast<int>(state.range(2));
  const int width = height == 224 ? 224 : height * 16 / 9;
  wire::Observation observation;
  observation.mutable_state()->Resize(5, 0);
  observation.add_images(photograph(width, height, height == 224 ? 55 : 15));

  Waiter waiter;
  const auto adapter = connect(config, 1, waiter.loop);
  adapter->open({}, waiter);
  waiter.loop.run();
  const std::vector<server::ModelRow> rows(config.max_batch, {.observation = observation});
  std::vector<Duration> times;
  for ([[maybe_unused]] auto _ : state) {
    const Instant start = io::system_clock().now();
    adapter->start(start, {.rows = rows});
    waiter.loop.run();
    times.push_back(io::system_clock().now() - start);
  }
  std::ranges::sort(times);
  state.counters["p50_ms"] = 1000 * to_seconds(times[times.size() / 2]);
  state.counters["p99_ms"] = 1000 * to_seconds(times[times.size() * 99 / 100]);
  constexpr std::array kPixels{"jpeg", "uint8", "float32", "float16"};
  constexpr std::array kProtocols{"openpi", "kserve", "groot"};
  state.SetLabel(fmt::format(
      "{} {} from {} of {}x{}, {} kB", kProtocols.at(static_cast<std::size_t>(config.url.protocol)),
      kPixels.at(state.range(1)), rows.size(), width, height, observation.images(0).size() / 1024));
}

BENCHMARK(call)
    ->ArgsProduct({{0, 1}, {0, 1, 2}, {224, 360, 1080}, {1}})
    ->ArgsProduct({{0, 1}, {1}, {224, 1080}, {8}})
    ->ArgsProduct({{0, 1}, {2, 3}, {224}, {8, 32}})
    ->Iterations(200)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace leash::models
