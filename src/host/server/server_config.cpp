#include "host/server/server_config.h"

#include "host/console.h"
#include "models/models.h"

namespace leash::host {

ServerConfig read_server_config(config::Table root) {
  const Membership membership = read_membership(root, wire::Role::kServer);
  const models::Config model = models::read_config(root.table("model"));
  return {.membership = membership,
          .options = {.name = membership.key.claim.identity.name,
                      .relays = membership.relays,
                      .slots = static_cast<int>(root.integer("slots", 1, {1, 64})),
                      .max_batch = static_cast<int>(model.max_batch),
                      .warn = warn},
          .http = read_address(root, "http", ""),
          .model = model};
}

}  // namespace leash::host
