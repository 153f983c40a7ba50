#include "orders/set.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <utility>

#include "base/quotes.h"

namespace leash::orders {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kTheRest = "the rest";
// A reservation that runs out is followed by a longer one, so no rate of words costs many syncs.
constexpr std::uint64_t kFewestReserved = 64;
constexpr std::uint64_t kReserveGrowth = 4;

// After a restart from its save(), no earlier word loosens it.
std::uint64_t known_serial(const Restraint& one) {
  return std::max(one.terms.serial, one.reserved);
}

// Throws std::exception.
Restraint parse(const Json& saved) {
  const std::string source = saved.at("source");
  const std::string effect = saved.at("effect");
  const auto* const rules = std::ranges::find(kSources, source, &SourceRules::key);
  const Terms terms{saved.at("um_s"), saved.at("serial"), saved.at("about")};
  for (const Effect known : {Effect::kLimit, Effect::kHold, Effect::kStop}) {
    if (rules == std::end(kSources) || !rules->listed || name_of(known) != effect) continue;
    if (terms.um_s < 0) break;
    return {.key = {static_cast<Source>(rules - kSources), known, saved.at("owner")},
            .terms = terms,
            .reserved = saved.value("reserved", std::uint64_t{0})};
  }
  throw std::invalid_argument("no such restraint");
}

std::vector<Restraint> parse_all(std::string_view saved) {
  try {
    const Json list = parse_saved(saved);
    std::vector<Restraint> all;
    for (const Json& one : list.get_ref<const Json::array_t&>()) all.push_back(parse(one));
    return all;
  } catch (const std::exception&) {
    return {{{Source::kLostOrder}, {.about = "since the saved restraints cannot be read"}}};
  }
}

}  // namespace

Json parse_saved(std::string_view text) {
  return Json::parse(text, [](int /*depth*/, Json::parse_event_t /*event*/, Json& value) {
    if (value.is_number_float()) value = nullptr;
    return true;
  });
}

std::string Restraint::describe() const {
  const std::string speed =
      key.effect == Effect::kLimit ? fmt::format(" of {:g} m/s", terms.um_s / 1e6) : "";
  return fmt::format("a {}{} from {}{}{}", name_of(key.effect), speed, rules_of(key.source).words,
                     terms.about.empty() ? "" : ", ", terms.about);
}

void Strictest::add(const Restraint& restraint) {
  const Effect effect = restraint.key.effect;
  if (effect == Effect::kLimit) limit_um_s = std::min(limit_um_s, restraint.terms.um_s);
  held |= effect == Effect::kHold;
  stopped |= effect == Effect::kStop;
}

void Set::impose(Key key, Terms terms) {
  const SourceRules& rules = rules_of(key.source);
  if (all_.size() >= kMostOwners && rules.listed && !rules.named_by.empty() &&
      find(key) == nullptr) {
    key.owner = kTheRest;
    terms = {.um_s = terms.um_s, .about = "among too many to tell apart"};
    if (const Restraint* rest = find(key)) terms.um_s = std::min(terms.um_s, rest->terms.um_s);
  }
  auto own = std::ranges::find(all_, key, &Restraint::key);
  if (own == all_.end()) own = all_.insert(own, {std::move(key), terms});
  if (terms.serial < own->last_serial) return;
  if (own->reserved != 0 && terms.serial <= own->reserved) {
    terms.um_s = std::min(terms.um_s, own->terms.um_s);
  }
  // A repeat changes nothing in save(). But a word that is missing before it may have been a lift.
  const bool unbroken = terms.serial <= std::exchange(own->last_serial, terms.serial) + 1;
  if (!unbroken || terms.um_s < own->terms.um_s) own->tightened_in = terms.serial;
  if (unbroken && terms.um_s == own->terms.um_s) terms.serial = own->terms.serial;
  own->terms = std::move(terms);
  own->id = new_id();
  own->inherited = false;
}

void Set::keep(const Key& key, bool stands, const Terms& terms) {
  if (!stands) return withdraw(key);
  const Restraint* own = find(key);
  if (own == nullptr || own->terms.um_s != terms.um_s || own->terms.about != terms.about) {
    impose(key, terms);
  }
}

void Set::withdraw(const Key& key, std::uint64_t serial) {
  std::erase_if(all_, [&](const Restraint& one) {
    return one.key == key && std::max(one.last_serial, one.reserved) < serial;
  });
}

Result<Restraint> Set::lift(std::string_view word, std::string_view id) {
  const auto named = std::ranges::find(all_, id, &Restraint::id);
  if (named == all_.end()) {
    return fail("no restraint has the id {}: it has ended, or has been imposed again since",
                in_quotes(id.substr(0, 100)));
  }
  const std::string_view needed = rules_of(named->key.source).named_by;
  if (needed.empty()) return fail("{} ends only when its owner ends it", named->describe());
  if (word != needed) return fail("{} needs \"{} {}\"", named->describe(), needed, id);
  Restraint lifted = std::move(*named);
  all_.erase(named);
  return lifted;
}

const Restraint* Set::find(const Key& key) const {
  const auto own = std::ranges::find(all_, key, &Restraint::key);
  return own == all_.end() ? nullptr : &*own;
}

Strictest Set::strictest() const {
  Strictest strictest;
  for (const Restraint& restraint : all_) strictest.add(restraint);
  return strictest;
}

std::string Set::new_id() { return fmt::format("{:08x}-{}", boot_, ++ids_); }

std::string Set::save() const {
  Json list = Json::array();
  for (const Restraint& one : all_) {
    const Key& key = one.key;
    const Terms& terms = one.terms;
    if (!rules_of(key.source).listed) continue;
    list.push_back({{"source", rules_of(key.source).key},
                    {"effect", name_of(key.effect)},
                    {"owner", key.owner},
                    {"um_s", terms.um_s},
                    {"serial", terms.serial},
                    {"reserved", one.reserved},
                    {"about", terms.about}});
  }
  return list.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void Set::load(std::string_view saved) {
  for (Restraint& one : parse_all(saved)) {
    auto own = std::ranges::find(all_, one.key, &Restraint::key);
    if (own == all_.end()) own = all_.insert(own, {one.key, one.terms, new_id(), true});
    own->terms.um_s = std::min(own->terms.um_s, one.terms.um_s);
    own->last_serial = own->terms.serial = std::max(own->terms.serial, one.terms.serial);
    own->reserved = std::max(own->reserved, one.reserved);
  }
}

bool Set::covers(const Set& other) const {
  return std::ranges::all_of(other.all_, [this](const Restraint& one) {
    if (!rules_of(one.key.source).listed) return true;
    const Restraint* own = find(one.key);
    return own != nullptr && own->terms.um_s <= one.terms.um_s &&
           known_serial(*own) >= one.tightened_in;
  });
}

void Set::reserve(const Set& saved) {
  for (Restraint& one : all_) {
    const Restraint* was = saved.find(one.key);
    if (one.key.effect != Effect::kLimit || was == nullptr) continue;
    one.reserved = std::max(one.reserved, was->reserved);
    if (one.tightened_in <= known_serial(*was)) continue;
    const std::uint64_t used = known_serial(*was) - was->terms.serial;
    one.reserved = one.last_serial + std::max(kFewestReserved, kReserveGrowth * used);
  }
}

}  // namespace leash::orders
