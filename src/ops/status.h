// `leash status`.
#pragma once

#include <string>

#include "base/result.h"
#include "control_room/operator.h"
#include "ops/fleet/verdict.h"
#include "ops/poller.h"

namespace leash::ops {

struct StatusForm {
  bool json = false;
  bool all = false;  // Every robot in trouble, and in JSON every robot and server.
};

struct Status {
  Level verdict = Level::kWell;
  std::string text;
};

// It is an Error if no relay answers.
Result<Status> fleet_status(const Relays& relays, StatusForm form);
// From what each hub has told a customer of its own robots.
Result<Status> customer_status(const control_room::Accounts& accounts, StatusForm form);

}  // namespace leash::ops
