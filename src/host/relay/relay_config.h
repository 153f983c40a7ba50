// A relay's config file.
#pragma once

#include <filesystem>
#include <string>

#include "config/document.h"
#include "keys/keys.h"
#include "relay/relay.h"

namespace leash::host {

// How often a relay is told how busy its thread has been.
inline constexpr Duration kLoadPeriod = 250ms;

struct RelayConfig {
  relay::Options options;
  std::string listen;
  std::filesystem::path keyring_file;
  io::Keyring keyring;
  std::filesystem::path orders_file;
  std::filesystem::path estate_file;  // Empty unless it is a hub.
  io::Keyring estate;
};

// Also reads the keyring and the saved orders.
RelayConfig read_relay_config(config::Table root);

// Where a hub keeps its customers' orders.
std::filesystem::path estate_orders_beside(std::filesystem::path orders_file);

// As a relay's file of orders names it.
wire::Kept::Cluster cluster_of(const io::Keyring& keyring);

}  // namespace leash::host
