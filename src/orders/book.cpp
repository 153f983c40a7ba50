#include "orders/book.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/random.h"

namespace leash::orders {
namespace {

using Series = google::protobuf::RepeatedPtrField<wire::Book::Lifted>;

// Puts `next` in the place of `own`. True if they differ.
template <typename Message>
bool replace(Message& own, std::uint64_t& digest, Message& next) {
  const std::string bytes = next.SerializeAsString();
  const std::uint64_t was = std::exchange(digest, bytes.empty() ? 0 : stable_hash(bytes) | 1);
  if (digest != was) own.Swap(&next);
  return digest != was;
}

// Runs that touch become one, so a series with no order in force takes a few bytes in all.
Series unite(const Series& a, const Series& b) {
  std::set<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>> runs;
  for (const Series* all : {&a, &b}) {
    for (const wire::Book::Lifted& one : *all) {
      for (int i = 0; i + 1 < one.runs_size(); i += 2) {
        if (one.runs(i) <= one.runs(i + 1))
          runs.emplace(one.series(), one.runs(i), one.runs(i + 1));
      }
    }
  }
  Series united;
  for (const auto& [series, first, last] : runs) {
    if (united.empty() || united.rbegin()->series() != series) united.Add()->set_series(series);
    auto& own = *united.rbegin()->mutable_runs();
    if (own.empty() || first > std::uint64_t{*own.rbegin()} + 1) {
      own.Add(first);
      own.Add(last);
    }
    *own.rbegin() = std::max(*own.rbegin(), last);
  }
  return united;
}

bool has(const Series& lifted, Id id) {
  const auto series = static_cast<std::uint32_t>(static_cast<std::uint64_t>(id) >> 32);
  const auto number = static_cast<std::uint32_t>(id);
  const auto own = std::partition_point(lifted.begin(), lifted.end(),
                                        [&](const auto& one) { return one.series() < series; });
  if (own == lifted.end() || own->series() != series) return false;
  for (int i = 0; i < own->runs_size(); i += 2) {
    if (own->runs(i) <= number && number <= own->runs(i + 1)) return true;
  }
  return false;
}

}  // namespace

bool Book::merge(const wire::Book& other) {
  wire::Book next;
  *next.mutable_lifted() = unite(book_.lifted(), other.lifted());
  // Should two orders ever share an id, both stand until it is lifted.
  std::map<std::pair<Id, std::string>, const wire::Order*> standing;
  for (const wire::Book* book : {&std::as_const(book_), &other}) {
    for (const wire::Order& order : book->orders()) {
      const Id id = id_of(order);
      if (!has(next.lifted(), id)) standing[{id, order.SerializeAsString()}] = &order;
    }
  }
  for (const wire::Order* order : std::views::values(standing)) *next.add_orders() = *order;
  return replace(book_, digest_, next);
}

bool Book::give(const wire::Order& order) {
  wire::Book news;
  *news.add_orders() = order;
  return merge(news);
}

bool Book::lift(const wire::OrderId& id) {
  wire::Book news;
  wire::Book::Lifted& lifted = *news.add_lifted();
  lifted.set_series(id.series());
  lifted.mutable_runs()->Resize(2, id.number());
  return merge(news);
}

const wire::Order* Book::find(Id id) const {
  for (const wire::Order& order : orders()) {
    if (id_of(order) == id) return &order;
  }
  return nullptr;
}

bool Book::is_lifted(Id id) const { return has(book_.lifted(), id); }

bool History::merge(const wire::History& other) {
  std::map<std::pair<std::int64_t, std::string>, const wire::History::Entry*, std::greater<>> all;
  for (const wire::History* history : {&std::as_const(history_), &other}) {
    for (const wire::History::Entry& entry : history->entries()) {
      all[{entry.lifted().unix_ms(), entry.SerializeAsString()}] = &entry;
    }
  }
  wire::History next;
  std::size_t bytes = 0;
  for (const auto& [key, entry] : all) {
    bytes += key.second.size();
    if (bytes <= kMaxBytes) *next.add_entries() = *entry;
  }
  return replace(history_, digest_, next);
}

bool History::add(const wire::History::Entry& entry) {
  wire::History news;
  *news.add_entries() = entry;
  return merge(news);
}

}  // namespace leash::orders
