// What the robots of one customer's site share at a hub.
#pragma once

#include "relay/scheduler/media/line_gauge.h"
#include "relay/scheduler/media/resource.h"

namespace leash::relay {

struct CustomerSite {
  LineGauge line;
  Resource slots;  // It limits their turns only while they want more than their plan.
};

}  // namespace leash::relay
