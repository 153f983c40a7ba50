#include "ros/orders/sequence.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace leash::ros {

Sequence::Place Sequence::take(const Origin& origin, Word word) {
  const Mark mark{origin.number, origin.sent, origin.written_ns};
  if (mark.number > last_.number) {
    if (last_.number == 0 || word != word_) {
      before_ = last_.number == 0 ? Mark{.sent = origin.born} : last_;
      first_ = mark;
      word_ = word;
    }
    last_ = mark;
    return Place::kNext;
  }
  // After a step back of the wall clock, only the best-effort copy may show when it was sent.
  for (Mark* same : {&before_, &first_, &last_}) {
    if (same->number == mark.number) same->sent = std::max(same->sent, mark.sent);
  }
  // What comes late fills a gap.
  if (mark.number > before_.number && word != word_) {
    before_ = mark;
    if (first_.number <= mark.number) first_ = last_;
  } else if (mark.number > before_.number && mark.number < first_.number) {
    first_ = mark;
  }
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
