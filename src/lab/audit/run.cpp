#include "lab/audit/run.h"

#include <span>

#include "base/try.h"
#include "config/document.h"
#include "lab/records/folder.h"

namespace leash::audit {
namespace {

namespace fs = std::filesystem;

// Any busy host wakes a timer a little late. That explains no tick that was 20 ms late.
constexpr Duration kLeastHoldUp = 8ms;
constexpr Duration kLeastStall = 1ms;

// In order and apart.
std::vector<Span> spans_of(const std::vector<records::HoldUp>& hold_ups, Duration least) {
  std::vector<Span> spans;
  for (const auto [at, late] : hold_ups) {
    if (late < least) continue;
    if (spans.empty() || spans.back().to < at) spans.push_back({at, at});
    spans.back().to = std::max(spans.back().to, at + late);
  }
  return spans;
}

std::span<const Span> touching(const std::vector<Span>& spans, Span span) {
  const auto first = std::ranges::lower_bound(spans, span.from, {}, &Span::to);
  return {first, std::ranges::upper_bound(first, spans.end(), span.to, {}, &Span::from)};
}

// Only the records tell which relays were steering. Each belongs to the repeat that was due
// nearest.
void note_struck(const records::Fault& record, lab::Scenario& scenario) {
  lab::Fault* nearest = nullptr;
  for (lab::Fault& fault : scenario.faults) {
    if (!fault.steering || fault.place != record.index) continue;
    if (nearest == nullptr || abs(fault.at - record.at) < abs(nearest->at - record.at)) {
      nearest = &fault;
    }
  }
  const auto node = scenario.find(record.node);
  if (nearest == nullptr || !node || !nearest->target.contains(*node)) return;
  lab::RelaySet struck = nearest->struck ? *nearest->struck : lab::RelaySet();
  nearest->struck = std::make_shared<lab::RelaySet>(struck.set(*node - nearest->target.first));
}

}  // namespace

Result<Run> Run::open(const std::vector<fs::path>& dirs) {
  Run run;
  for (const fs::path& dir : dirs) {
    std::error_code unreadable;
    if (!fs::exists(records::scenario_file(dir), unreadable)) {
      return fail("{} holds no run: give the folder that was the run's --out", dir.string());
    }
    for (const fs::path& earlier : run.dirs_) {
      if (fs::equivalent(dir, earlier, unreadable)) return fail("{} is given twice", dir.string());
    }
    const fs::path file = records::scenario_file(dir);
    if (run.dirs_.empty()) {
      run.scenario_ = TRY(lab::load_scenario(file));
    } else if (TRY(config::Document::load(file)).text() != run.scenario_.text) {
      return fail("{} and {} ran different scenarios: give the folders of one run",
                  dirs.front().string(), dir.string());
    }
    run.dirs_.push_back(dir);
  }
  run.reader_ = TRY(records::Reader::open(dirs));
  for (const records::HostRecords& host : run.reader_.hosts()) {
    for (const records::Life& life : host.lives) {
      if (const NodeHistory& known = run.history(life.node); !known.starts.empty()) {
        return fail("{} ran in both {} and {}: give the folders of one run", life.node,
                    dirs[known.host].string(), dirs[run.hold_ups_.size()].string());
      }
    }
    run.add_host(host);
  }
  for (const fs::path& dir : dirs) {
    if (records::read_id(dir) != records::read_id(dirs.front())) {
      return fail("{} and {} are from two runs of the scenario: give the folders of one run",
                  dirs.front().string(), dir.string());
    }
  }
  for (lab::NodeIndex index = 0; const lab::Node& node : run.scenario_.nodes) {
    if (!run.scenario_.has_process(index++)) continue;
    if (run.histories_.contains(node.name) || node.start_at + 1s > run.scenario_.end()) continue;
    return fail("nothing says that {} ever started: give the folder of every machine of the run",
                node.name);
  }
  return run;
}

void Run::add_host(const records::HostRecords& host) {
  using Event = records::Life::Event;
  for (const records::Life& life : host.lives) {
    NodeHistory& history = histories_[life.node];
    history.host = hold_ups_.size();
    (life.event == Event::kStarted ? history.starts : history.ends).push_back(life.at);
    if (life.event == Event::kCrashed) history.crashes.push_back(life.at);
  }
  for (const records::Fault& fault : host.faults) {
    if (!fault.undone) note_struck(fault, scenario_);
    NodeHistory& history = histories_[fault.node];
    if (fault.kind == "drain" && !fault.undone) history.ends.push_back(fault.at);
    if (fault.kind != "pause") continue;
    if (!fault.undone) {
      history.frozen.push_back({fault.at, Duration::max()});
    } else if (const auto open = std::ranges::find(history.frozen, Duration::max(), &Span::to);
               open != history.frozen.end()) {
      open->to = fault.at;
    }
  }
  hold_ups_.push_back(spans_of(host.hold_ups, kLeastHoldUp));
  stalls_.push_back(spans_of(host.hold_ups, kLeastStall));
}

bool Run::was_simulated() const { return records::read_id(dirs_.front()) == records::kSimulated; }

std::vector<fs::path> Run::log_folders(std::string_view robot) const {
  std::vector<fs::path> folders;
  for (const fs::path& dir : dirs_) {
    std::ranges::move(records::log_folders(dir, robot), std::back_inserter(folders));
  }
  return folders;
}

const NodeHistory& Run::history(const std::string& node) const {
  static const NodeHistory kNone;
  const auto found = histories_.find(node);
  return found == histories_.end() ? kNone : found->second;
}

Duration Run::end_after(const std::string& node, Duration time) const {
  const NodeHistory& life = history(node);
  const auto next_start = std::ranges::upper_bound(life.starts, time);
  const Duration started = next_start == life.starts.begin() ? Duration::min() : next_start[-1];
  Duration end = scenario_.end();
  if (next_start != life.starts.end()) end = std::min(end, *next_start);
  for (const Duration at : life.ends) {
    if (at > started) end = std::min(end, at);
  }
  return end;
}

bool Run::frozen(const std::string& node, Span span) const {
  return std::ranges::any_of(history(node).frozen, [&](Span pause) { return pause.touches(span); });
}

bool Run::held_up(const std::string& node, Span span) const {
  return !touching(hold_ups_[history(node).host], span).empty();
}

Duration Run::stalled(const std::string& node, Span span) const {
  return sum_of_stalls(node, span, {Duration::min(), Duration::max()});
}

Duration Run::stalled_within(const std::string& node, Span span) const {
  return sum_of_stalls(node, span, span);
}

Duration Run::sum_of_stalls(const std::string& node, Span span, Span counted) const {
  Duration total{};
  for (const Span stall : touching(stalls_[history(node).host], span)) {
    total += stall.within(counted).length() + records::HoldUp::kPeriod;
  }
  for (const Span pause : history(node).frozen) {
    if (pause.touches(span)) total += std::min<Duration>(pause.within(counted).length(), 1h);
  }
  return total;
}

}  // namespace leash::audit
