// report.html: one file that needs no other.
#pragma once

#include <string>

#include "lab/audit/report.h"

namespace leash::report {

std::string to_html(const audit::Report& report);

}  // namespace leash::report
