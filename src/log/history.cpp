#include "log/history.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "base/try.h"
#include "log/manifest.h"
#include "log/recap.h"

namespace leash::log {
namespace {

// A clock that shows less has not been set since the power came on.
constexpr WallTime kEarliestTime{std::chrono::years(50)};

// Segments that are known to have been written in this order.
struct Chain {
  std::vector<Segment> segments;
  std::optional<WallTime> latest;
  std::optional<BootId> previous_boot;

  [[nodiscard]] std::uint64_t first() const { return segments.front().number; }
  [[nodiscard]] std::uint64_t last() const { return segments.back().number; }
};

std::vector<Chain> boots_of(io::Disk& disk, std::vector<Segment> segments) {
  std::vector<Chain> boots;
  for (Segment& segment : segments) {
    if (boots.empty() || boots.back().segments.back().boot != segment.boot) boots.emplace_back();
    boots.back().segments.push_back(std::move(segment));
  }
  for (Chain& boot : boots) {
    for (auto last = boot.segments.rbegin(); last != boot.segments.rend(); ++last) {
      const Opening opening = read_opening(disk, *last);
      if (!opening.tick || !opening.tick_zero) continue;
      const WallTime time = *opening.tick_zero + *opening.tick * kTickPeriod;
      if (time >= kEarliestTime) boot.latest = time;
      boot.previous_boot = opening.previous_boot;
      break;
    }
  }
  return boots;
}

// A boot follows the one that it names. If it names none, it follows the one whose numbers it
// continues, unless a number that two boots share shows that the disk was replaced.
std::vector<Chain> join(std::vector<Chain> boots) {
  std::map<std::uint64_t, BootId> owners;
  bool one_disk = true;
  for (const Chain& boot : boots) {
    for (const Segment& segment : boot.segments) {
      one_disk &= owners.try_emplace(segment.number, segment.boot).first->second == segment.boot;
    }
  }
  std::vector<Chain> chains;
  std::map<BootId, std::size_t> ending_with;
  for (Chain& boot : boots) {
    std::optional<BootId> previous = boot.previous_boot;
    if (!previous && one_disk && owners.contains(boot.first() - 1)) {
      previous = owners.at(boot.first() - 1);
    }
    const auto end = ending_with.extract(previous.value_or(boot.segments.front().boot));
    const std::size_t place = end ? end.mapped() : chains.size();
    ending_with[boot.segments.front().boot] = place;
    if (place == chains.size()) chains.push_back({.previous_boot = boot.previous_boot});
    chains[place].latest = std::max(chains[place].latest, boot.latest);
    std::ranges::move(boot.segments, std::back_inserter(chains[place].segments));
  }
  return chains;
}

// How much has to be explained if `next` came straight after `chain`.
int oddness(const Chain& chain, const Chain& next) {
  if (next.first() == chain.last() + 1) return 0;
  if (next.first() == 1) return 2;
  return next.first() > chain.last() ? 1 : 3;
}

// Those with no time go where their numbers fit best.
std::vector<Chain> in_order(std::vector<Chain> chains) {
  const auto undated = std::ranges::stable_partition(
      chains, [](const Chain& one) { return one.latest.has_value(); });
  std::vector<Chain> ordered(std::make_move_iterator(chains.begin()),
                             std::make_move_iterator(undated.begin()));
  std::ranges::stable_sort(ordered, {}, &Chain::latest);
  for (Chain& chain : undated) {
    auto best = ordered.begin();
    int least = ordered.empty() ? 0 : oddness(chain, ordered.front());
    for (auto before = ordered.begin(); before != ordered.end(); ++before) {
      const auto after = std::next(before);
      int added = oddness(*before, chain);
      if (after != ordered.end()) added += oddness(chain, *after) - oddness(*before, *after);
      if (added > least) continue;
      least = added;
      best = after;
    }
    ordered.insert(best, std::move(chain));
  }
  return ordered;
}

std::string missing_between(const Segment& segment, const Segment& next) {
  if (next.number > segment.number + 1) {
    return fmt::format("segments {} to {} are missing", segment.number + 1, next.number - 1);
  }
  if (next.boot == segment.boot || next.number > segment.number || next.number <= 1) return {};
  return fmt::format("segments 1 to {} of the robot's next disk are missing", next.number - 1);
}

// Nothing in a log shows that its last segments are gone, but an archive lists what it took.
void check_manifest(const Manifest& manifest, std::vector<Segment>& history) {
  std::map<BootId, Segment*> last_of;
  for (Segment& segment : history) last_of[segment.boot] = &segment;
  Segment* before = nullptr;
  for (const Manifest::Entry& entry : manifest.entries()) {
    const auto held = last_of.find(entry.boot);
    if (held != last_of.end()) before = held->second;
    const std::uint64_t first = held != last_of.end() ? before->number + 1 : entry.first;
    if (before == nullptr || first > entry.last || !before->missing_after.empty()) continue;
    before->missing_after =
        fmt::format("segments {} to {} of boot {:016x} were archived, and are missing", first,
                    entry.last, static_cast<std::uint64_t>(entry.boot));
  }
}

}  // namespace

Opening read_opening(io::Disk& disk, const Segment& segment) {
  Opening opening;
  // A boot's first recap has no anchor yet, but the batch after it does.
  for (const Batch& batch : first_batches(disk, segment, 2)) {
    if (batch.has_recap()) opening.tick = batch.ticks_run();
    if (batch.recap().has_previous_boot())
      opening.previous_boot = BootId{batch.recap().previous_boot()};
    for (const Record& record : batch.has_recap() ? batch.recap().records() : batch.records()) {
      if (record.has_anchor() && !opening.tick_zero) opening.tick_zero = tick_zero_of(record);
      if (record.has_boot()) opening.tick_origin = Duration(record.boot().tick_origin_us());
      if (batch.has_recap() && sets_course(record)) opening.course_set = record.tick();
    }
  }
  return opening;
}

Ending read_ending(io::Disk& disk, const Segment& segment) {
  struct : Visitor {
    void on_record(const Record& record) override {
      if (record.has_anchor()) ending.tick_zero = tick_zero_of(record);
      ending.clean |= record.has_end();
      if (sets_course(record)) ending.at_rest = record.has_rest();
    }
    void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) override {
      ending.torn = true;
    }
    void on_ticks_run(Tick ticks_run) override { ending.tick = ticks_run; }
    Ending ending;
  } last;
  return Reader(disk, last).read({&segment, 1}) ? last.ending : Ending{};
}

Result<std::vector<Segment>> list_history(io::Disk& disk) {
  std::vector<Segment> history;
  std::vector<Chain> boots = boots_of(disk, TRY(list_segments(disk)));
  for (Chain& chain : in_order(join(std::move(boots)))) {
    if (!history.empty() && chain.previous_boot && chain.previous_boot != history.back().boot) {
      history.back().missing_after =
          fmt::format("boot {:016x} is missing", static_cast<std::uint64_t>(*chain.previous_boot));
    }
    std::ranges::move(chain.segments, std::back_inserter(history));
  }
  for (std::size_t i = 1; i < history.size(); ++i) {
    std::string missing = missing_between(history[i - 1], history[i]);
    if (!missing.empty()) history[i - 1].missing_after = std::move(missing);
  }
  check_manifest(TRY(Manifest::read(disk)), history);
  return history;
}

}  // namespace leash::log
