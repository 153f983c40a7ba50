// A report in plain words, for the terminal and the web page alike.
#pragma once

#include <string>
#include <vector>

#include "lab/audit/report.h"

namespace leash::report {

struct Line {
  std::string label;
  std::string value;
  bool heading = false;
  bool bad = false;
};

// Reports of the same kind give the same labels in the same order.
std::vector<Line> table_of(const audit::Report& report);

// Whether the promises were kept, in one sentence.
std::string headline_of(const audit::Report& report);

// Places among the report's spells: by their metres lost, or if those are not known, slowest first.
std::vector<std::size_t> worst_spells_first(const audit::Report& report);

// What a reader must know beside the table, as sentences.
std::vector<std::string> remarks_on(const audit::Report& report);

}  // namespace leash::report
