// Model versions side by side: what robots did under each, and how a shadow's plans differ from the
// live ones.
#pragma once

#include <string>
#include <vector>

#include "ops/documents.h"

namespace leash::ops {

std::vector<Finding> judge_versions(const States& states);

// Adds "versions", "shadows" and "shadow_servers" to a status, summed over those sites.
void add_versions(const std::vector<const States*>& sites, Json& status);

}  // namespace leash::ops
