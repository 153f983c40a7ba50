// What an audit finds.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace leash::audit {

struct Report {
  std::int64_t broken_promises = 0;
  std::vector<std::string> findings;  // The first violations of each promise, as sentences.
  double metres = 0;
  double metres_per_server_s = 0;
  double fresh_share = 0;
  double wait_max_s = 0;
  // One entry for each second of the run, warm-up included.
  std::vector<double> metres_by_second;
};

}  // namespace leash::audit
