// What can be tuned of the simulated peer. main.cpp says what each setting means.
#pragma once

#include <string>

namespace leash::peers {

struct Settings {
  // The robots.
  double stride = 3;
  int margin_ms = 0;
  int in_flight = 3;
  int uploads = 2;
  int window_kb = 64;
  bool resend = false;
  int stale_ms = 400;
  double backoff_s = 0;
  int patience = 2;
  double cycle_s = 20;
  double turn_share = 1;
  bool spread = false;
  int failover_ms = 150;
  double shun_s = 0;

  // The balancers.
  std::string balance = "leastconn";
  double far_weight = 1;
  int retries = 1;
  int down_ms = 100;

  // The batchers.
  int batch = 64;
  int preferred = 0;
  int delay_ms = 0;
  int timeout_ms = 100;
  bool priority = false;
};

}  // namespace leash::peers
