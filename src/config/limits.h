// The [limits] table, which a robot's config and a scenario share.
#pragma once

#include "config/document.h"
#include "guard/limits.h"

namespace leash::config {

// Refuses the limits that the guard would. What the table leaves out is as in `limits`.
guard::Limits read_limits(Table table, guard::Limits limits = {});

}  // namespace leash::config
