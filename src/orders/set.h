// Each owner's hold, limit and stop, of which the strictest stands. It has no clock, thread or
// disk.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guard/limits.h"
#include "orders/sources.h"

namespace leash::orders {

// An owner has at most one restraint of each effect.
struct Key {
  Source source = Source::kSoftware;
  Effect effect = Effect::kStop;
  std::string owner;  // Tells apart those of one source.

  bool operator==(const Key&) const = default;
};

struct Terms {
  std::int32_t um_s = 0;  // For a limit.
  // For an owner that numbers its words, so that one which comes late undoes no later one.
  std::uint64_t serial = 0;
  std::string about;          // For people, such as "on /leash/hold".
  std::int32_t reach_um = 0;  // Above zero, the limit is also a guard::RimLimit. It is not saved.
};

struct Restraint {
  Key key;
  Terms terms;
  // New each time that it is imposed, and in each boot. So a lift that names it was given after it.
  std::string id;
  bool inherited = false;         // It has not been imposed again since the restart.
  std::uint64_t last_serial = 0;  // `terms` has that of the first in an unbroken run of repeats.
  // A word before this one may have said something freer, so a restart must know that it is old.
  std::uint64_t tightened_in = 0;
  // Words up to this one may have been heard before a kill, so they can only tighten a limit.
  std::uint64_t reserved = 0;

  // Such as "a limit of 0.3 m/s from another computer, on /speed_limit".
  [[nodiscard]] std::string describe() const;
};

struct Strictest {
  std::int32_t limit_um_s = guard::kNoSpeedLimit;
  bool held = false;
  bool stopped = false;

  void add(const Restraint& restraint);
  bool operator==(const Strictest&) const = default;
};

class Set {
 public:
  // Beyond this many restraints, a source's new owners share one, which only its id lifts. A
  // source whose restraints no id lifts is exempt.
  static constexpr std::size_t kMostOwners = 256;

  // `boot` is a random number. It goes into each id.
  explicit Set(std::uint32_t boot) : boot_(boot) {}

  // It replaces that owner's last, and gets a new id even if it says the same.
  void impose(Key key, Terms terms = {});
  // For a state that is looked at again and again. It keeps its id for as long as it `stands`.
  void keep(const Key& key, bool stands, const Terms& terms = {});
  // By its owner's word with that number.
  void withdraw(const Key& key, std::uint64_t serial = UINT64_MAX);
  // By anyone, with the word that kSources gives. Returns what it has lifted.
  Result<Restraint> lift(std::string_view word, std::string_view id);

  [[nodiscard]] const Restraint* find(const Key& key) const;
  [[nodiscard]] const std::vector<Restraint>& all() const { return all_; }
  [[nodiscard]] Strictest strictest() const;
  // For other things that a late message must not be able to name.
  std::string new_id();

  // Those whose source is `listed`, as JSON.
  [[nodiscard]] std::string save() const;
  // Adds what a save() held. Where two copies differ, the stricter stands. If `saved` is damaged,
  // what it held is unknown, and that is a stop.
  void load(std::string_view saved);
  // A restart from this one's save() would find all of `other`'s listed restraints, or stricter.
  // It would also know which words are too old to loosen them.
  [[nodiscard]] bool covers(const Set& other) const;
  // For a copy that is about to be saved in place of `saved`. Each limit that keeps changing takes
  // numbers ahead of its owner's, so that this copy covers the words to come.
  void reserve(const Set& saved);

 private:
  std::uint32_t boot_;
  std::uint64_t ids_ = 0;
  std::vector<Restraint> all_;  // The oldest first.
};

// As Json::parse(), for a file whose numbers are all integers. Any other becomes null, and so
// throws where it is read: one like 1e30 has no defined conversion.
nlohmann::json parse_saved(std::string_view text);

}  // namespace leash::orders
