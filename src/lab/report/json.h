// report.json. See docs/audit.md.
#pragma once

#include <string>

#include "lab/audit/report.h"

namespace leash::report {

std::string to_json(const audit::Report& report);

}  // namespace leash::report
