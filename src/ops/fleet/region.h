// One view of several sites. Each is watched and judged as the cluster that it is, so names need
// differ only within a site.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "ops/fleet/monitor.h"

namespace leash::ops {

// "HOST:PORT", or "SITE=HOST:PORT".
Result<> check_watched_address(std::string_view given);

// By site. A cluster that is watched by itself is the only entry, and has no name.
using Polls = std::map<std::string, Poll>;

class RegionPoller {
 public:
  // An address that is given with no site belongs to the first that it answers for, or whose relays
  // list it.
  explicit RegionPoller(const Relays& relays);

  Polls ask();

 private:
  void give(const std::string& site, std::vector<std::string> addresses);
  bool sort_out(Poll& unnamed);
  [[nodiscard]] bool is_one_cluster(const Poll& unnamed) const;
  Polls ask_each();

  bool follow_;
  bool is_region_ = false;  // By the user's word, or a watcher's.
  std::map<std::string, std::vector<std::string>> given_;
  std::map<std::string, Poller> pollers_;
};

struct SiteSums {
  std::string name;
  const Overview* fleet = nullptr;
  Monitor* monitor = nullptr;
  SiteTerms terms;
  double own_slots = 0;
  double borrowed_slots = 0;
  double slots_wanted = 0;

  [[nodiscard]] const std::vector<Finding>& findings() const { return monitor->findings(); }
};

class Region {
 public:
  // As Monitor::update().
  void update(Instant now, double unix_s, Polls round);

  // These hold until the next update. Null if there is none of that name.
  [[nodiscard]] const Monitor* find(const std::string& site) const;
  // Null unless it is one cluster by itself.
  [[nodiscard]] const Monitor* alone() const { return find(""); }
  // All three are worst first.
  [[nodiscard]] const std::vector<SiteSums>& sites() const { return sites_; }
  [[nodiscard]] const std::vector<std::pair<std::string, PoolSums>>& pools() const {
    return pools_;
  }
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }
  // On the shared pools and the region's orders, which are no one site's.
  [[nodiscard]] const Finding& shared_verdict() const { return shared_verdict_; }

 private:
  Surroundings merge_servers(Instant now, Polls& round);
  [[nodiscard]] std::map<std::string, PoolSums> sum_pools() const;
  void sum_findings(const std::map<std::string, PoolSums>& pools);

  std::map<std::string, Monitor> monitors_;
  std::vector<SiteSums> sites_;
  std::vector<std::pair<std::string, PoolSums>> pools_;  // Only those that sites share.
  std::vector<Finding> findings_;
  Finding shared_verdict_;
  std::map<std::uint64_t, Instant> drained_;  // Boots of servers, and when each was last spoken of.
};

}  // namespace leash::ops
