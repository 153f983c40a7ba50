#include "ros/stop_topic.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>

namespace leash::ros {
namespace {

// A publisher repeats itself once it has spoken for this long, which a latched history does not
// take, at gaps no longer than this. It is missed after three gaps, within these bounds.
constexpr Duration kRepeatsFor = 200ms;
constexpr Duration kLongestGap = 600ms;
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 900ms;
// One that has a lease may speak only at each change, and a switch may bounce.
constexpr int kSameWordsOfARepeater = 3;
// DDS starts a lease afresh on finding a publisher, or on getting its history, even if it has hung.
constexpr Duration kLeaseTrial = 2 * kShortLease;
// Two publishers have run side by side once the first has outlived the second's coming by this
// much. A dead node's last words may be read just after its successor is found.
constexpr Duration kLeastOverlap = 100ms;
// A newcomer holds the robot too, but is not blamed for this long.
constexpr Duration kGrace = 1s;

}  // namespace

bool StopTopic::Publisher::leased(Instant now) const {
  return !is.repeater && now >= visit->leased_from;
}

bool StopTopic::Publisher::watched(Instant now) const {
  return visit && visit->stop && (leased(now) || now <= visit->expected_by);
}

bool StopTopic::Publisher::says_true() const { return visit && visit->stop == true; }

StopTopic::Publisher& StopTopic::find(PublisherId id) {
  return find_or_add(publishers_, id, [](const Publisher& publisher) {
    return std::tuple(publisher.visit.has_value(), publisher.is.by_hand, publisher.alive_at);
  });
}

// It did not run beside one that stood in for it. But among several, one that was lost meanwhile
// may have been another's, so there it counts as having run all along.
void StopTopic::come_back(Publisher& source, Instant now) const {
  if (std::max(most_seen_, inherited_) == 1) source.since = now;
}

void StopTopic::inherit(bool stopped) {
  if (stopped == stopped_by_hand()) return;
  for (Publisher& publisher : publishers_ | std::views::values) publisher.is.by_hand = false;
  if (stopped) find({}).is.by_hand = true;
}

void StopTopic::on_word(Instant now, const Origin& origin, bool stop) {
  Publisher& speaker = find(origin.publisher);
  const bool copy = origin.number == speaker.number;
  // A copy may be handed over after its publisher has left, and after a release.
  if (origin.number < speaker.number || (copy && !speaker.visit)) return;
  speaker.number = origin.number;
  const Duration written_gap(origin.written_ns / 1000 -
                             std::exchange(speaker.written_ns, origin.written_ns) / 1000);
  speaker.is.by_hand = stop && !speaker.is.source;
  speaker.counted |= !stop || speaker.is.source;
  speaker.since = std::min(speaker.since, now);
  if (!speaker.visit) return;
  Visit& visit = *speaker.visit;
  const std::optional<bool> last = std::exchange(visit.stop, stop);
  if (copy) return;

  const Duration gap = now - std::max(std::exchange(speaker.heard_at, now), now - 1h);
  const bool unbroken = visit.same_words > 0 && gap <= kLongestGap;
  if (!unbroken) visit.repeats_since = now;
  // A history or a backlog comes at once, however slowly it was written.
  const bool brisk = unbroken && written_gap <= kLongestGap;
  visit.same_words = brisk && last == stop ? std::min(visit.same_words + 1, 100) : 1;
  if (now - visit.repeats_since >= kRepeatsFor) {
    // Words that come at a steady pace out of a queue are no news.
    const Instant due = std::min(now + std::clamp(3 * gap, kLeastPatience, kMostPatience),
                                 std::min(origin.current_at, now) + kMostPatience);
    visit.expected_by = std::max(visit.expected_by, due);
    speaker.is.repeater |= visit.same_words >= kSameWordsOfARepeater;
  }
  if (visit.leased_from != kNever && origin.sent > now - kRepeatsFor) {
    visit.leased_from = std::min(visit.leased_from, now);
  }
  // A source that was missed shows by a false alone no more than that it had a backlog.
  if (speaker.is.source && !stop && !speaker.watched(now)) return;
  if (speaker.is.source && speaker.missed) come_back(speaker, now);
  speaker.alive_at = now;
  speaker.waived = false;
}

void StopTopic::on_presence(Instant now, PublisherId id, QosLevel reader, Presence presence) {
  Publisher& publisher = find(id);
  if (presence == Presence::kLeft) {
    if (!publisher.visit) return;
    if (!publisher.is.source) {
      // A word that never arrived may have been a stop.
      publisher.is.by_hand = publisher.visit->stop != false;
      if (publisher.is.by_hand) stopped_at_ = now;
    }
    publisher.visit.reset();
    return;
  }
  if (!publisher.visit) publisher.visit = Visit{.since = now};
  publisher.since = std::min(publisher.since, now);
  Visit& visit = *publisher.visit;
  if (reader < visit.vouched_by) return;
  visit.vouched_by = reader;
  visit.lapsed = presence == Presence::kUnresponsive;
  if (visit.lapsed) visit.expected_by = Instant::min();
  visit.leased_from = presence == Presence::kAliveOnShortLease
                          ? std::min(visit.leased_from, now + kLeaseTrial)
                          : kNever;
}

void StopTopic::forget_publishers(Instant now) {
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.visit && publisher.is.by_hand) stopped_at_ = now;
    publisher.visit.reset();
  }
}

void StopTopic::unlatch() {
  for (Publisher& publisher : publishers_ | std::views::values) {
    publisher.is.by_hand &= publisher.visit.has_value();
  }
}

void StopTopic::do_without_lost_sources(Instant now) {
  needed_ = 0;
  waived_ = true;
  for (Publisher& publisher : publishers_ | std::views::values) {
    const bool stays = publisher.watched(now) || publisher.says_true();
    needed_ += publisher.is.source && stays ? 1 : 0;
    publisher.waived = publisher.counted && !stays && (publisher.is.source || !publisher.visit);
  }
  changed_ = true;
}

void StopTopic::count_sources(Instant now) {
  auto all = publishers_ | std::views::values;
  for (Publisher& publisher : all) {
    const bool watched = publisher.watched(now);
    if (!watched && !publisher.missed && publisher.is.source) lost_at_ = now;
    if (std::exchange(publisher.missed, !watched) && watched && publisher.is.source) {
      come_back(publisher, now);
    }
    if (!watched) continue;
    publisher.is.source |= publisher.visit->stop == false;
    publisher.counted |= publisher.is.source;
    publisher.waived = false;
    if (publisher.leased(now)) publisher.alive_at = std::max(publisher.alive_at, now - kShortLease);
  }
  const std::size_t most =
      most_side_by_side([](const Publisher& one) { return one.counted && !one.waived; });
  changed_ |= most > std::min(most_seen_, needed_);
  most_seen_ = std::max(most_seen_, most);
  needed_ = std::max(needed_, most);
}

std::size_t StopTopic::most_side_by_side(bool (*counts)(const Publisher&)) const {
  const auto all = publishers_ | std::views::values;
  std::size_t most = 0;
  for (const Publisher& one : all) {
    if (!counts(one)) continue;
    most = std::max<std::size_t>(most, std::ranges::count_if(all, [&](const Publisher& other) {
                                   return &other == &one ||
                                          (counts(other) && other.since <= one.since &&
                                           one.since + kLeastOverlap <= other.alive_at);
                                 }));
  }
  return most;
}

StopTopic::State StopTopic::state_of(const Publisher& publisher, Instant now) const {
  if (!publisher.visit) return publisher.is.by_hand ? State::kLatched : State::kClear;
  if (publisher.is.source && publisher.missed) {
    // Its true stands until a successor speaks for it.
    const auto succeeds = [&](const Publisher& other) {
      return other.is.source && !other.missed && other.since > publisher.heard_at &&
             other.since + kLeastOverlap > publisher.alive_at;
    };
    const bool stands =
        publisher.says_true() && std::ranges::none_of(publishers_ | std::views::values, succeeds);
    return stands ? State::kSourceLost : State::kClear;
  }
  if (publisher.is.by_hand || publisher.says_true()) return State::kPressed;
  if (!publisher.missed) return State::kClear;
  const bool on_trial = publisher.visit->stop && publisher.visit->leased_from != kNever;
  return on_trial || now < publisher.visit->since + kGrace ? State::kUnheard : State::kUnwatched;
}

StopTopic::State StopTopic::review(Instant now) {
  count_sources(now);
  State state = State::kClear;
  bool lost = false;
  // A dead node may not be missed yet, and its successor must not count as a second source.
  const std::size_t sources =
      most_side_by_side([](const Publisher& one) { return one.is.source && !one.missed; });
  clear_until_ = kNever;
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.is.by_hand && !publisher.saved.by_hand) stopped_at_ = now;
    changed_ |= std::exchange(publisher.saved, publisher.is) != publisher.is;
    state = std::max(state, state_of(publisher, now));
    if (publisher.counted && (publisher.is.source || !publisher.visit)) {
      lost |= publisher.missed;
    }
    if (publisher.missed) continue;
    if (!publisher.leased(now)) clear_until_ = std::min(clear_until_, publisher.visit->expected_by);
  }
  if (sources >= needed_) return state;
  const bool awaited = !lost && (sources == 0 || state == State::kUnheard);
  return std::max(state, awaited ? State::kUnheard : State::kSourceLost);
}

bool StopTopic::stopped_by_hand() const {
  return std::ranges::any_of(publishers_ | std::views::values,
                             [](const Publisher& publisher) { return publisher.is.by_hand; });
}

bool StopTopic::awaits_lease() const {
  return std::ranges::any_of(publishers_ | std::views::values, [](const Publisher& publisher) {
    return publisher.visit && publisher.visit->lapsed && !publisher.is.repeater;
  });
}

nlohmann::json StopTopic::save() const {
  nlohmann::json known = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    const auto [source, repeater, by_hand] = publisher.is;
    if (publisher.is == Traits{}) continue;
    known.push_back({{"id", id},
                     {"source", source},
                     {"repeater", repeater},
                     {"by_hand", by_hand},
                     {"number", publisher.number}});
  }
  // A waiver ends at a restart, unless it is the second for a source that has not been seen since.
  const bool still_missing = waived_before_ && most_seen_ < inherited_;
  const std::size_t sources =
      std::max({needed_, most_seen_, waived_ && still_missing ? 0 : inherited_});
  // One whose source has been made up for is over.
  const bool waived = still_missing ? !waived_ : needed_ < sources;
  return {{"sources", sources}, {"waived", waived}, {"publishers", known}};
}

void StopTopic::load(const nlohmann::json& saved) {
  needed_ = inherited_ = std::max<std::size_t>(saved.at("sources").get<std::size_t>(), 1);
  waived_before_ = saved.at("waived");
  for (const nlohmann::json& entry : saved.at("publishers")) {
    Publisher& publisher = publishers_[entry.at("id")];
    publisher.is = {entry.at("source"), entry.at("repeater"), entry.at("by_hand")};
    publisher.number = entry.at("number");
    if (publisher.is.source) publisher.since = kLongAgo;
  }
}

}  // namespace leash::ros
