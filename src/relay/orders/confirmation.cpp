#include "relay/orders/confirmation.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace leash::relay {

using Holder = wire::OrderReport::Holder;

void Confirmation::refuse(std::string why) {
  obstacle = std::move(why);
  for (Holder& holder : holders) {
    holder.clear_on_disk();
    holder.set_state(std::min(holder.state(), Holder::UNSAVED));
  }
}

bool are_enough(const Votes& members, const std::function<bool(const Votes::value_type&)>& counts) {
  std::size_t lacking = 0;
  std::size_t too_many = (members.size() + 1) / 2;
  for (const auto& member : members) {
    if (member.second.must_hear == 0) return false;
    if (counts(member)) continue;
    ++lacking;
    too_many = std::min<std::size_t>(too_many, member.second.must_hear);
  }
  return lacking < too_many;
}

bool Confirmer::review(Instant now, const Votes& members) {
  if (!is_busy()) return false;
  if (sought_ == confirmed_) sought_ = wanted_;
  bool is_news = false;
  for (const auto& [name, vote] : members) {
    const auto told = told_.find(name);
    if (told != told_.end() && (told->second.boot != vote.boot || vote.saved < sought_))
      told_.erase(told);
    if (vote.saved >= sought_) is_news |= told_.try_emplace(name, Told{vote.boot, now}).second;
  }
  const auto stood_when = [&](const Told& last) {
    return are_enough(members, [&](const auto& member) {
      const auto told = told_.find(member.first);
      return told != told_.end() && told->second.at <= last.at && last.at <= member.second.echoed;
    });
  };
  if (std::ranges::none_of(std::views::values(told_), stood_when))
    return is_news &&
           are_enough(members, [&](const auto& one) { return told_.contains(one.first); });
  confirmed_ = sought_;
  told_.clear();
  return review(now, members);
}

void Confirmer::describe(BookVersion saved, BookVersion version, Holder& holder) const {
  holder.set_on_disk(saved >= version);
  holder.set_state(std::min(saved, confirmed_) >= version ? Holder::SAVED : Holder::UNSAVED);
}

}  // namespace leash::relay
