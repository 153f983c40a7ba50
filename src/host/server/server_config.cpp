#include "host/server/server_config.h"

#include <algorithm>
#include <boost/asio/ip/host_name.hpp>

#include "host/console.h"
#include "models/models.h"

namespace leash::host {
namespace {

void read_replica(config::Table root, io::Claim& claim) {
  const bool pooled = claim.identity.role == wire::Role::kPool;
  claim.replica = root.text("replica", pooled ? boost::asio::ip::host_name() : "");
  if (const Result<> named = io::check_replica(claim); !named) {
    root.refuse("replica", named.error().message);
  }
}

std::string read_home(config::Table root, const io::NodeKey& key) {
  std::string home = root.text("site");
  if (!home.empty() && key.secret_id_at(home) == 0) {
    root.refuse("site",
                "this server's key names no such site; remove this line, or issue the key "
                "from a folder that has that site's keyring");
  }
  return home;
}

wire::Offer::Tasks tasks_for(const models::GoalInput& goal) {
  if (goal.image.name.empty()) return goal.ignore ? wire::Offer::ANY : wire::Offer::WITHOUT_GOAL;
  return goal.mask_name.empty() ? wire::Offer::WITH_GOAL : wire::Offer::ANY;
}

}  // namespace

ServerConfig read_server_config(config::Table root) {
  Membership membership = read_membership(root, wire::Role::kServer);
  read_replica(root, membership.key.claim);
  const models::Config model = models::read_config(root.table("model"));
  std::vector<std::string> gpu_names(model.pod.size());
  std::ranges::transform(model.pod, gpu_names.begin(), &models::Url::text);
  return {.membership = membership,
          .options = {.name = membership.key.claim.node().name,
                      .relays = membership.relays,
                      .slots = static_cast<int>(root.integer("slots", 1, {1, 64})),
                      .max_batch = static_cast<int>(model.max_batch),
                      .wants_running = model.running.any(),
                      .tasks = tasks_for(model.goal),
                      .warn = warn,
                      .sites = membership.key.sites(),
                      .home = read_home(root, membership.key),
                      .shadow = root.boolean("shadow", false),
                      .gpu_names = std::move(gpu_names)},
          .http = read_address(root, "http", ""),
          .model = model};
}

}  // namespace leash::host
