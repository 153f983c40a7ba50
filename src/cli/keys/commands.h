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
  std::string customer;  // Its site's name.
  fs::path config;
  bool keep_newest = false;
  bool force = false;
};

// In its site. A new customer gets this one.
constexpr std::string_view kCustomersOperator = "operator";

Result<> init(const Arguments& arguments);
Result<> rotate(const Arguments& arguments, io::Keyring keyring);
Result<> retire(const Arguments& arguments, io::Keyring keyring);

Result<> issue(const Arguments& arguments, Keyrings keyrings);
Result<> revoke(const Arguments& arguments, Keyrings keyrings);

Result<> set_estate(const Arguments& arguments);
Result<> add_customer(const Arguments& arguments, io::Keyring estate);

Result<> set_site(const Arguments& arguments, io::Keyring keyring);
Result<> list(const Arguments& arguments, const Keyrings& keyrings);

}  // namespace leash::cli::keys
