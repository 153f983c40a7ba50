// The robots that wait for a person, from the reports of all relays.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/desk.pb.h"

namespace leash::desk {

using RelaysBySite = std::map<std::string, std::vector<std::string>>;

struct Waiting {
  std::string robot;  // As Desk::watch() takes it.
  std::string why;
  std::int64_t waited_s = 0;
};

struct Listing {
  std::vector<Waiting> robots;  // The longest wait is first.
  // The relays, or whole sites, that do not answer. Their robots are listed as they last were.
  std::vector<std::string> mute;
};

class Queue {
 public:
  static constexpr Duration kAskedEvery = 1s;

  // Asks after the site's robots that some relay has lost, since another may have them.
  void fill(Instant now, const std::string& site, wire::Gaze& gaze) const;
  void on_report(Instant now, const std::string& site, const std::string& relay,
                 const wire::GazeReport& report) {
    reports_[site][relay] = {now, report};
  }
  [[nodiscard]] Listing list(Instant now, const RelaysBySite& relays) const;

 private:
  struct Report {
    Instant at;
    wire::GazeReport report;

    [[nodiscard]] bool is_old(Instant now) const { return at < now - 3 * kAskedEvery; }
    [[nodiscard]] Duration silence(Instant now, const wire::GazeReport::Waiting& robot) const {
      return robot.silent_s() * 1s + (is_old(now) ? now - at : 0s);
    }
  };

  std::map<std::string, std::map<std::string, Report>> reports_;  // By site and relay.
};

}  // namespace leash::desk
