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
  // Where it serves health and metrics, which add nothing to the fleet's metres. It is off by
  // default, so that a server opens no port. Set it for a health check or a scrape of each server
  // (journal/watching.md).
  std::string http;
  models::Config model;
};

// Also reads the key.
ServerConfig read_server_config(config::Table root);

}  // namespace leash::host
