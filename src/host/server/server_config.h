// A server's config file.
#pragma once

#include "config/document.h"
#include "host/common_config.h"
#include "models/config.h"
#include "server/server.h"

namespace leash::host {

struct ServerConfig {
  Membership membership;
  server::Options options;
  std::string http;  // Empty: none.
  models::Config model;
};

// Also reads the key.
ServerConfig read_server_config(config::Table root);

}  // namespace leash::host
