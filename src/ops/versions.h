// Model versions side by side: what robots did under each, and how a shadow's plans differ from the
// live ones.
#pragma once

#include <string>
#include <vector>

#include "ops/documents.h"

namespace leash::ops {

std::vector<Finding> judge_versions(const States& states);

// Adds "versions", "shadows" and "shadow_servers" to a status.
void add_versions(const States& states, Json& status);

}  // namespace leash::ops
