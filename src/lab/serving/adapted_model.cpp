#include "lab/serving/adapted_model.h"

#include <functional>
#include <stdexcept>

#include "lab/serving/fake_service.h"
#include "models/models.h"

namespace leash::lab {
namespace {

std::shared_ptr<server::Model> open_adapted_model(const Scenario& scenario, NodeIndex server,
                                                  io::Loop& loop, std::uint64_t seed) {
  const ServerGroup& group = scenario.server_group(server);
  std::string url = group.model_url;
  std::shared_ptr<Listener> fake;
  if (url.empty()) {
    const auto protocol =
        group.adapter == Adapter::kOpenpi ? models::Protocol::kOpenpi : models::Protocol::kKserve;
    const auto time = [&scenario, server, &clock = loop.clock()] {
      return scenario.nodes[server].clock.reaches(clock.now());
    };
    auto opened =
        Listener::open(0, session_for(protocol, fake_service(scenario, server, seed, time)));
    if (!opened) throw std::runtime_error(opened.error().message);
    fake = std::move(*opened);
    url = served_url(protocol, fake->port());
  }
  models::Config config{.url = models::parse_url(url).value(),
                        .version = group.model_version,
                        .cannot_name = group.cannot_name,
                        .max_batch = static_cast<std::size_t>(group.batch)};
  config.goal.ignore = true;  // The instruction names the goal.
  if (fake != nullptr && group.cancel_step > 0s) config.budget.name = kBudgetName;
  // The served fake lives as long as its adapter.
  return std::shared_ptr<server::Model>(models::connect(config, group.slots, loop).release(),
                                        [fake](server::Model* adapter) { delete adapter; });
}

}  // namespace

Result<> check_model_url(const ServerGroup& group) {
  const Result<models::Url> parsed = models::parse_url(group.model_url);
  if (parsed || group.model_url.empty()) return {};
  return fail("model_url of {}: {}", group.name, parsed.error().message);
}

Gpu::Load adapter_for(const Scenario& scenario, NodeIndex gpu, io::Loop& loop) {
  const ServerGroup& group = scenario.server_group(gpu);
  if (group.adapter == Adapter::kBuiltin && group.model_url.empty()) return {};
  return std::bind_front(open_adapted_model, std::cref(scenario), gpu, std::ref(loop));
}

}  // namespace leash::lab
