#include "lab/serving/adapted_model.h"

#include "lab/serving/fake_service.h"
#include "models/models.h"

namespace leash::lab {
namespace {

// Keeps the served fake alive for as long as its adapter.
class AdaptedModel final : public server::Model {
 public:
  AdaptedModel(std::unique_ptr<Listener> fake, std::unique_ptr<server::Model> adapter)
      : fake_(std::move(fake)), adapter_(std::move(adapter)) {}

  void open(Instant now, server::ModelListener& listener) override {
    adapter_->open(now, listener);
  }
  void start(Instant now, const server::ModelCall& call) override { adapter_->start(now, call); }
  void cancel(Instant now, server::CallId call) override { adapter_->cancel(now, call); }

 private:
  std::unique_ptr<Listener> fake_;
  std::unique_ptr<server::Model> adapter_;
};

}  // namespace

Result<std::unique_ptr<server::Model>> open_adapted_model(const Scenario& scenario,
                                                          NodeIndex server, std::uint64_t seed,
                                                          io::Loop& loop) {
  const ServerGroup& group = scenario.server_group(server);
  std::string url = group.model_url;
  std::unique_ptr<Listener> fake;
  if (url.empty()) {
    const auto protocol =
        group.adapter == Adapter::kOpenpi ? models::Protocol::kOpenpi : models::Protocol::kKserve;
    const auto time = [&scenario, server, &clock = loop.clock()] {
      return scenario.nodes[server].clock.reaches(clock.now());
    };
    auto opened =
        Listener::open(0, session_for(protocol, fake_service(scenario, server, seed, time)));
    if (!opened) return tl::unexpected(opened.error());
    fake = std::move(*opened);
    url = served_url(protocol, fake->port());
  }
  const Result<models::Url> parsed = models::parse_url(url);
  if (!parsed) return fail("model_url of {}: {}", group.name, parsed.error().message);
  models::Config config{.url = *parsed,
                        .version = group.model_version,
                        .max_batch = static_cast<std::size_t>(group.batch)};
  if (fake != nullptr && group.cancel_step > 0s) config.budget.name = kBudgetName;
  return std::make_unique<AdaptedModel>(std::move(fake),
                                        models::connect(config, group.slots, loop));
}

}  // namespace leash::lab
