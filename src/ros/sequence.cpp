#include "ros/sequence.h"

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
  // What comes late fills a gap.
  if (mark.number > before_.number && word != word_) {
    before_ = mark;
    if (first_.number <= mark.number) first_ = last_;
  } else if (mark.number > before_.number && mark.number < first_.number) {
    first_ = mark;
  }
  // That reader is given no history, so its copy may be better dated.
  if (origin.delivery == QosLevel::kBestEffort) {
    for (Mark* same : {&before_, &first_, &last_}) {
      if (same->number == mark.number) same->sent = std::max(same->sent, mark.sent);
    }
    if (before_.number == 0) before_.sent = std::max(before_.sent, origin.born);
  }
  return mark.number == last_.number ? Place::kCopy : Place::kOlder;
}

nlohmann::json Sequence::save(const SavedTimes& times) const {
  const auto save = [&](const Mark& mark) {
    return nlohmann::json{mark.number, times.save(mark.sent), mark.written_ns};
  };
  return {word_, save(before_), save(first_), save(last_)};
}

void Sequence::load(const nlohmann::json& saved, const SavedTimes& times) {
  const auto load = [&](const nlohmann::json& mark) {
    return Mark{mark.at(0), times.load(mark.at(1)), mark.at(2)};
  };
  word_ = saved.at(0);
  before_ = load(saved.at(1));
  first_ = load(saved.at(2));
  last_ = load(saved.at(3));
}

}  // namespace leash::ros
