// --relay and --key, for each command that speaks as an operator.
#pragma once

#include <algorithm>

#include "cli/command.h"
#include "control_room/operator.h"

namespace leash::cli {

// No other command may share `caller`. CLI11 reads the environment for those that were not typed
// too, which would overwrite this one's flags.
inline void add_operator_flags(CLI::App& command, control_room::Operator& caller) {
  const CLI::Option* const key =
      command.add_option("--key", caller.key_file, "A key that was issued with --role operator")
          ->envname("LEASH_KEY")
          ->required();
  const auto take_relays = [&command, &caller, key](const std::vector<std::string>& relays) {
    const auto was_typed = [&](const CLI::Option* flag) {
      return std::ranges::count(command.parse_order(), flag) > 0;
    };
    caller.relays = relays;
    caller.insists_on_relays = was_typed(command.get_option("--relay")) && !was_typed(key);
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--relay", take_relays,
          "HOST:PORT of a relay. One that is up is enough to find the others")
      ->envname("LEASH_RELAY")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace leash::cli
