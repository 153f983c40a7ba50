#include "io/net/names.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <vector>

#include "io/net/lookup.h"
#include "io/net/socket_address.h"

namespace leash::io {
namespace {

constexpr Duration kSlowLookup = 1500ms;
constexpr Duration kFailureLasts = 2s;
constexpr std::size_t kMaxNames = 2048;

}  // namespace

struct Names::State {
  struct Name {
    Found found;
    Instant began;  // Of the last look-up.
    bool looking = false;
    bool tried = false;
    std::unique_ptr<Lookup> lookup;  // Last, since its callback writes the rest.
  };

  void take(Name& name, const Lookup::Answer& answer) {
    const std::lock_guard lock(mutex);
    name.looking = false;
    name.tried = true;
    name.found.trouble = answer ? "" : answer.error().message;
    if (answer) name.found.addresses = *answer;
    name.found.addresses.resize(std::min(name.found.addresses.size(), kMaxAddresses));
    answered.notify_all();
  }

  std::recursive_mutex mutex;  // A look-up that cannot start answers at once.
  std::condition_variable_any answered;
  std::map<std::string, Name> names;
};

Names::Names(const Clock& clock) : clock_(clock), state_(std::make_unique<State>()) {}
Names::~Names() = default;

Names::Found Names::find(const std::string& target, Duration max_age) {
  if (const Result<Address> numeric = parse_address(target)) return {{*numeric}};
  const Instant now = clock_.now();
  // These end after the lock does, since a Lookup's end waits for its callback, which takes the
  // lock.
  std::vector<std::unique_ptr<Lookup>> answered;
  const std::lock_guard lock(state_->mutex);
  if (state_->names.size() >= kMaxNames && !state_->names.contains(target)) {
    for (auto& [_, other] : state_->names) {
      if (!other.looking) answered.push_back(std::move(other.lookup));
    }
    std::erase_if(state_->names, [](const auto& entry) { return !entry.second.looking; });
  }
  State::Name& name = state_->names[target];
  if (!name.found.trouble.empty()) max_age = std::min(max_age, kFailureLasts);
  if (!name.looking && (!name.tried || now - name.began >= max_age)) {
    name.looking = true;
    name.began = now;
    answered.push_back(std::move(name.lookup));
    name.lookup = std::make_unique<Lookup>(
        target,
        [&state = *state_, &name](const Lookup::Answer& answer) { state.take(name, answer); });
  }
  Found found = name.found;
  if (name.looking && now - name.began > kSlowLookup) {
    found.trouble = fmt::format("looking up \"{}\" is slow; check the name servers", target);
  }
  return found;
}

std::set<Address> Names::twins_of(const Address& address) const {
  const std::lock_guard lock(state_->mutex);
  std::set<Address> twins;
  for (const auto& [host, name] : state_->names) {
    if (std::ranges::count(name.found.addresses, address) == 0) continue;
    for (const Address& other : name.found.addresses) {
      if (is_ipv4(other) != is_ipv4(address)) twins.insert(other);
    }
  }
  return twins;
}

void Names::await_first_answers(Duration limit) {
  std::unique_lock lock(state_->mutex);
  state_->answered.wait_for(lock, limit, [this] {
    return std::ranges::all_of(state_->names, [](const auto& entry) { return entry.second.tried; });
  });
}

}  // namespace leash::io
