// How full a run's radios and lines were, in the measured time.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "lab/records/records.h"
#include "lab/scenario/scenario.h"

namespace leash::audit {

struct CellFigures {
  double robots = 0;  // The mean.
  // Shares of the time. The last two are parts of the first.
  double air_share = 0;
  double marked_share = 0;
  double collided_share = 0;
  // Shares of its packets.
  double aged_share = 0;
  double lost_share = 0;
};

// Of one direction.
struct LineFigures {
  double mbit_s = 0;
  double dropped_share = 0;
};

struct MediaUse {
  struct Line {
    LineFigures outward;
    LineFigures inward;
  };

  std::map<std::string, std::vector<CellFigures>> radios;
  std::map<std::string, Line> lines;
  // Sentences on where the run was not what its scenario says.
  std::vector<std::string> caveats;
};

MediaUse sum_media_use(const lab::Scenario& scenario,
                       const std::vector<records::HostRecords>& hosts);

}  // namespace leash::audit
