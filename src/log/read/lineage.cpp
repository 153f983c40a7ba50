#include "log/read/lineage.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>

#include "log/read/old_formats.h"

namespace leash::log {
namespace {

// Boots of which each is the only one to follow the one before.
struct Chain {
  std::vector<Life*> lives;
  std::optional<WallTime> latest;

  [[nodiscard]] std::uint64_t first() const { return lives.front()->first(); }
  [[nodiscard]] std::uint64_t last() const { return lives.back()->last(); }
};

std::vector<Life> lives_of(std::vector<Segment> files) {
  std::vector<Life> lives;
  for (Segment& file : files) {
    if (lives.empty() || lives.back().id() != file.boot) lives.emplace_back();
    std::vector<Segment>& segments = lives.back().segments;
    if (!segments.empty() && segments.back().is(file)) {
      segments.back().copies.push_back({file.name, file.bytes});
    } else {
      segments.push_back(std::move(file));
    }
  }
  return lives;
}

void read_facts(io::Disk& disk, Life& life) {
  for (auto last = life.segments.rbegin(); last != life.segments.rend(); ++last) {
    const Opening opening = read_opening(disk, *last);
    if (opening.tick) life.recap = opening.recap;
    if (!opening.tick_zero) continue;
    if (!life.latest) life.latest = set_time(opening.tick.value_or(0), opening.tick_zero);
    if (opening.tick) break;
  }
  if (life.latest && life.recap) life.latest = std::max(life.latest, previous_end(*life.recap));
}

void find_parents(io::Disk& disk, std::vector<Life>& lives) {
  infer_unnamed_parents(disk, lives);
  for (Life& life : lives) {
    const Recap recap = life.recap.value_or(Recap());
    if (recap.has_previous_boot()) life.parent = BootId{recap.previous_boot()};
    std::vector<BootId>& follows = life.segments.front().follows;
    // A boot that began in an empty folder names none either, and its numbers may fit by chance.
    if (life.parent && (recap.has_previous_boot() || !life.recap)) follows.push_back(*life.parent);
    if (recap.has_previous_extent()) follows.push_back(BootId{recap.previous_extent().boot()});
    for (const std::uint64_t other : recap.other_boots()) follows.push_back(BootId{other});
  }
}

std::vector<Chain> join(std::vector<Life>& lives) {
  std::map<std::optional<BootId>, int> children;
  for (const Life& life : lives) ++children[life.parent];
  std::vector<Chain> chains;
  std::map<std::optional<BootId>, std::size_t> ending_with;
  for (Life& life : lives) {
    const auto end = ending_with.extract(life.parent);
    const std::size_t place = end && children[life.parent] == 1 ? end.mapped() : chains.size();
    ending_with[life.id()] = place;
    if (place == chains.size()) chains.emplace_back();
    chains[place].latest = std::max(chains[place].latest, life.latest);
    chains[place].lives.push_back(&life);
  }
  return chains;
}

// A robot may go back to a disk that it had before, so the boots of two chains can alternate. Times
// are made to rise along a chain, since a wrong clock must not reorder that.
std::vector<Chain> split_dated(std::vector<Chain> chains) {
  std::vector<Chain> parts;
  for (Chain& chain : chains) {
    if (!chain.latest) {
      parts.push_back(std::move(chain));
      continue;
    }
    std::optional<WallTime> time;
    for (Life* life : chain.lives) {
      if (life == chain.lives.front() || (time && life->latest > time)) parts.emplace_back();
      parts.back().latest = time = std::max(time, life->latest);
      parts.back().lives.push_back(life);
    }
  }
  return parts;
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

// Keeps to `order`, but brings forward whatever a boot is known to follow.
std::vector<Life> after_their_forebears(const std::vector<Life*>& order) {
  std::map<BootId, Life*> unmet;
  for (Life* life : order) unmet[life->id()] = life;
  std::vector<Life*> placed;
  for (Life* next : order) {
    if (unmet.erase(next->id()) == 0) continue;
    for (std::vector<Life*> waiting{next}; !waiting.empty();) {
      const std::vector<BootId>& follows = waiting.back()->segments.front().follows;
      const auto earlier =
          std::ranges::find_if(follows, [&](BootId id) { return unmet.contains(id); });
      if (earlier != follows.end()) {
        waiting.push_back(unmet.extract(*earlier).mapped());
      } else {
        placed.push_back(waiting.back());
        waiting.pop_back();
      }
    }
  }
  std::vector<Life> lives;
  lives.reserve(placed.size());
  for (Life* life : placed) lives.push_back(std::move(*life));
  return lives;
}

}  // namespace

std::vector<Life> trace_lives(io::Disk& disk, std::vector<Segment> files) {
  std::vector<Life> lives = lives_of(std::move(files));
  for (Life& life : lives) read_facts(disk, life);
  find_parents(disk, lives);
  // A boot's first time may be from before its clock was set. In one chain, only the oldest counts.
  const std::size_t dated = join(lives).size() > 1 ? lives.size() : 1;
  for (Life& life : lives | std::views::take(dated)) {
    if (life.last() != life.first()) continue;
    life.latest = std::max(life.latest, read_ending(disk, life.segments.back()).time());
  }
  std::vector<Life*> order;
  for (const Chain& chain : in_order(split_dated(join(lives)))) {
    order.insert(order.end(), chain.lives.begin(), chain.lives.end());
  }
  return after_their_forebears(order);
}

}  // namespace leash::log
