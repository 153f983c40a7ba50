#include "server/proof/loads.h"

#include <algorithm>
#include <utility>

namespace leash::server {

Loads::Loads(int most, TaskInputs inputs, std::uint64_t seed, Warn warn)
    : most_(most), inputs_(std::move(inputs)), random_(seed), warn_(std::move(warn)) {
  follow({});
}

void Loads::follow(const Load& load) {
  if (const auto known = std::ranges::find(entries_, load, &Entry::load); known != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, known);
  } else {
    if (entries_.size() == kMostLoads) entries_.pop_back();
    BatchLimit& limit = entries_.emplace_front(load, most_, inputs_, random_(), warn_).limit;
    if (entries_.size() > 1) limit.succeed(std::next(entries_.begin())->limit);
    if (has_joined_) limit.join();
  }
  entries_.front().last_reply = replies_;
}

void Loads::on_reply(const Load& before, const wire::ModelVersion& source) {
  if (most_ == 1) return;
  ++replies_;
  const Load previous = std::exchange(last_, {source.name(), source.load()});
  if (last_.version != version() && last_.version != previous.version &&
      entries_.front().limit.proof().size() > 1) {
    return;
  }
  follow(last_);
  const auto leader = std::ranges::find(entries_, before, &Entry::load);
  if (leader != entries_.end()) leader->follower = last_;
}

void Loads::join() {
  has_joined_ = true;
  for (Entry& entry : entries_) entry.limit.join();
}

void Loads::on_model_lost() {
  has_joined_ = false;
  for (Entry& entry : entries_) entry.limit.on_return();
}

bool Loads::is_reachable(const Entry& entry) const {
  return entry.load.version == version() &&
         entry.last_reply + kRecentReplies > entries_.front().last_reply;
}

const Loads::Entry& Loads::likely_entry() const {
  const auto next = std::ranges::find(entries_, entries_.front().follower, &Entry::load);
  return next != entries_.end() && is_reachable(*next) ? *next : entries_.front();
}

BatchLimit* Loads::limit_of(const Load& load) {
  const auto entry = std::ranges::find(entries_, load, &Entry::load);
  return entry == entries_.end() ? nullptr : &entry->limit;
}

int Loads::offered_rows() const {
  int rows = most_;
  for (const Entry& entry : entries_) {
    if (is_reachable(entry)) rows = std::min(rows, entry.limit.rows());
  }
  return rows;
}

int Loads::proved_rows() const {
  int size = most_;
  for (const Entry& entry : entries_) {
    const BatchProof& proof = entry.limit.proof();
    if (is_reachable(entry)) size = std::min(size, proof.may_drive() ? proof.size() : 1);
  }
  return std::max(1, (size - likely_limit().proof().known_rows()) / copies());
}

int Loads::copies() const {
  int copies = 1;
  for (const Entry& entry : entries_) {
    if (is_reachable(entry)) copies = std::max(copies, entry.limit.proof().copies());
  }
  return copies;
}

bool Loads::covers(const ModelRow& row) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    return !is_reachable(entry) || entry.limit.proof().covers(row);
  });
}

void Loads::on_real_call(int rows) {
  for (Entry& entry : entries_) {
    if (is_reachable(entry)) entry.limit.on_real_call(rows);
  }
}

void Loads::doubt(int rows) {
  for (Entry& entry : entries_) {
    if (is_reachable(entry)) entry.limit.doubt(rows);
  }
}

}  // namespace leash::server
