#include "lab/serving/adapted_model.h"

#include <stdexcept>

#include "lab/serving/fake_service.h"
#include "lab/world/camera.h"
#include "models/inputs/early_inputs.h"
#include "models/models.h"

namespace leash::lab {
namespace {

std::shared_ptr<server::Model> open_adapter(const Scenario& scenario, io::Loop& loop,
                                            models::Config config,
                                            const std::shared_ptr<models::EarlyInputs>& decoder,
                                            NodeIndex gpu, std::uint64_t seed) {
  const ServerGroup& group = scenario.server_group(gpu);
  std::shared_ptr<Listener> fake;
  if (group.model_url.empty()) {
    const models::Protocol protocol = config.url.protocol;
    const auto time = [&scenario, gpu, &clock = loop.clock()] {
      return scenario.nodes[gpu].clock.reaches(clock.now());
    };
    auto opened = Listener::open(0, session_for(protocol, fake_service(scenario, gpu, seed, time)));
    if (!opened) throw std::runtime_error(opened.error().message);
    fake = std::move(*opened);
    config.url = models::parse_url(served_url(protocol, fake->port())).value();
  } else {
    config.url =
        models::parse_url(group.model_url[(gpu - group.nodes.first) % group.model_url.size()])
            .value();
  }
  // The served fake lives as long as its adapter.
  return {models::connect(config, group.slots, loop, decoder).release(),
          [fake](server::Model* adapter) { delete adapter; }};
}

}  // namespace

Result<Adapters> adapters_for(const Scenario& scenario, NodeIndex server, io::Loop& loop) {
  const ServerGroup& group = scenario.server_group(server);
  const bool is_fake = group.model_url.empty();
  if (is_fake && group.adapter == Adapter::kBuiltin) return [](NodeIndex) { return Gpu::Load(); };
  const auto protocol =
      group.adapter == Adapter::kOpenpi ? models::Protocol::kOpenpi : models::Protocol::kKserve;
  models::Url any{.protocol = protocol};
  for (const std::string& text : group.model_url) {
    const Result<models::Url> url = models::parse_url(text);
    if (!url) return fail("model_url of {}: {}", group.name, url.error().message);
    if (!any.host.empty() && any.protocol != url->protocol)
      return fail("model_url of {}: give each protocol a group of its own", group.name);
    any = *url;
  }
  models::Config config{.url = any,
                        .version = group.model_version,
                        .cannot_name = group.cannot_name,
                        .max_batch = static_cast<std::size_t>(group.batch)};
  if (const NodeIndex gpus = scenario.pod_of(server).size(); gpus > 1) config.pod.assign(gpus, any);
  config.goal.ignore = true;  // The instruction names the goal.
  if (is_fake && group.cancel_step > 0s) config.budget.name = kBudgetName;
  if (group.adapter != Adapter::kBuiltin && !scenario.robots.empty()) {
    const int views = std::ranges::min_element(scenario.robots, {}, &RobotGroup::views)->views;
    for (int view = 0; view < views; ++view) {
      config.views.push_back({.name = view_name(view), .camera = view_name(view)});
    }
  }
  const auto decoder =
      std::make_shared<models::EarlyInputs>(config, scenario.pod_of(server).size() * group.slots);
  return [=, &scenario, &loop](NodeIndex gpu) -> Gpu::Load {
    return std::bind_front(open_adapter, std::cref(scenario), std::ref(loop), config, decoder, gpu);
  };
}

}  // namespace leash::lab
