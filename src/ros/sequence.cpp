#include "ros/sequence.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace leash::ros {
namespace {

Duration between(std::int64_t earlier_ns, std::int64_t later_ns) {
  return Duration(later_ns / 1000 - earlier_ns / 1000);
}

}  // namespace

// A history, or a clock's first word, may be badly dated. What follows shows when it was.
void Sequence::date_anew(const Origin& origin) {
  constexpr Duration kJitter = 200ms;
  if (!origin.live || origin.sent == kLongAgo) return;
  // A word that was sent again hides a step back since, but one before it, or the birth, shows
  // that.
  bool may_have_stepped = before_.number == 0 && origin.born == kLongAgo;
  for (Mark* mark : {&before_, &first_, &last_}) {
    if (mark->arrived == kLongAgo || mark->number > origin.number) continue;
    const Duration since = between(mark->written_ns, origin.written_ns);
    may_have_stepped |= since < origin.arrived - mark->arrived - kJitter;
    if (may_have_stepped && mark->number != origin.number) continue;
    mark->sent = std::max(mark->sent, origin.sent - since);
    if (mark != &first_ || before_.number != 0) continue;
    // A step back since its birth makes that seem later.
    if (origin.born <= mark->arrived) before_.sent = std::max(before_.sent, origin.born);
  }
}

Sequence::Place Sequence::take(const Origin& origin, Word word) {
  const Mark mark{origin.number, origin.sent, origin.written_ns, origin.arrived};
  if (mark.number > last_.number) {
    if (last_.number == 0 || word != word_) {
      before_ = last_.number == 0 ? Mark{.sent = origin.born} : last_;
      first_ = mark;
      word_ = word;
    }
    last_ = mark;
    date_anew(origin);
    return Place::kNext;
  }
  // What comes late fills a gap.
  if (mark.number > before_.number && word != word_) {
    before_ = mark;
    if (first_.number <= mark.number) first_ = last_;
  } else if (mark.number > before_.number && mark.number < first_.number) {
    first_ = mark;
  }
  date_anew(origin);
  return mark.number == last_.number ? Place::kCopy : Place::kOlder;
}

nlohmann::json Sequence::Mark::save(const SavedTimes& times) const {
  return {number, times.save(sent), written_ns};
}

Sequence::Mark Sequence::Mark::load(const nlohmann::json& saved, const SavedTimes& times) {
  return {saved.at(0), times.load(saved.at(1)), saved.at(2)};
}

nlohmann::json Sequence::save(const SavedTimes& times) const {
  return {word_, before_.save(times), first_.save(times), last_.save(times)};
}

void Sequence::load(const nlohmann::json& saved, const SavedTimes& times) {
  word_ = saved.at(0);
  before_ = Mark::load(saved.at(1), times);
  first_ = Mark::load(saved.at(2), times);
  last_ = Mark::load(saved.at(3), times);
}

}  // namespace leash::ros
