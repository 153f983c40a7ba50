// The promises of operators' orders, judged from the witnesses' records and the robots' logs. It
// shares no code with the nodes.
#pragma once

#include <string>

#include "lab/audit/run.h"

namespace leash::search {

// A sentence for the first promise that was broken. Empty if none was.
Result<std::string> judge_orders(const audit::Run& run);

}  // namespace leash::search
