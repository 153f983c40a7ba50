// What an operator is told of a keeper.
#pragma once

#include <optional>
#include <string>

#include "bases/keeper_base.h"
#include "bases/keeper_settings.h"

namespace leash::bases {

// What is wrong, and the mend. It follows the keeper's name in a sentence.
std::string describe_trouble(const KeeperNews& news, const guard::Limits& limits,
                             KeeperSettings::Medium medium);

// For when `health.slow` has changed.
std::string describe_pace(const keeper::Health& health);

// What went wrong between two counts, if anything did. It follows the keeper's name too.
std::optional<std::string> describe_losses(const keeper::Health& before, const keeper::Health& now);

}  // namespace leash::bases
