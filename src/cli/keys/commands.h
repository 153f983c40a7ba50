// What each of the `leash keys` commands does. The caller holds the lock of master.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/keys/master.h"

namespace leash::cli::keys {

struct Arguments {
  fs::path keyring;
  std::vector<std::string> names;
  std::optional<std::string> role;
  std::optional<double> weight;
  fs::path out;
  std::vector<std::string> relays;
  std::vector<std::string> sites;
  bool all_sites = false;
  std::optional<std::string> site_name;
  std::optional<double> planned_slots;
  std::optional<int> reserved_slots;
  std::optional<int> max_slots;
  bool keep_newest = false;
  bool force = false;
};

Result<> init(const Arguments& arguments);
Result<> rotate(const Arguments& arguments, io::Keyring keyring);
Result<> retire(const Arguments& arguments, io::Keyring keyring);

Result<> issue(const Arguments& arguments, Keyrings keyrings);
Result<> revoke(const Arguments& arguments, Keyrings keyrings);

Result<> set_site(const Arguments& arguments, io::Keyring keyring);
Result<> list(const Arguments& arguments, const Keyrings& keyrings);

}  // namespace leash::cli::keys
