// Small fleets under orders, whose relays, servers and robots fail often and together.
#include <algorithm>

#include "lab/search/cases.h"
#include "lab/search/drawing.h"

namespace leash::search {
namespace {

constexpr double kOrdersStormEndsS = 22;

class OrderDraw : private Dice {
 public:
  OrderDraw(std::uint64_t seed, Property property) : Dice(name_of(property), seed) {
    const bool with_persons = property == Property::kPersons;
    trial_.fleet = fmt::format("seed = {}\nwarmup_s = 0\nduration_s = 32\n", seed);
    if (property == Property::kHubs) draw_estate();
    draw_fleet();
    for (int count = with_persons ? scattered(1, 4) : 0; count > 0; --count) draw_persons();
    for (int count = scattered(1, 5); count > 0; --count) draw_order();
    for (int count = scattered(1, 10); count > 0; --count) draw_fault();
  }

  [[nodiscard]] const Trial& trial() const { return trial_; }

 private:
  // The zones come first, then the pickers' customer, and then one with two carts.
  void draw_estate() {
    zones_ = one_of({2, 3});
    relays_ = 0;
    for (int at = 0; at < zones_ + 2; ++at) {
      Table place("[[places]]");
      const std::string name = place.set("name", place_name(at));
      relays_ += place.set("relays", at < zones_ ? one_of({2, 2, 3}) : 0);
      trial_.fleet += place.text();
      for (int zone = 0; zone < std::min(at, zones_); ++zone) {
        Table path("[[paths]]");
        path.set_list("between", fmt::format(R"("{}", "{}")", place_name(zone), name));
        path.set("round_trip_ms", scattered(2.0, 40.0));
        trial_.fleet += path.text();
      }
    }
  }

  [[nodiscard]] std::string place_name(int at) const {
    return fmt::format("{}-{}", at < zones_ ? "zone" : "shop", at);
  }

  void draw_fleet() {
    Table limits("[limits]");
    limits.set("expire_after_ms", one_of({500, 1500}));
    Table robots("[[robots]]");
    robots.set("count", robots_);
    robots.set("frame_kb", 1);
    robots.set("jitter_ms", one_of({1, 10}));
    robots.set("loss", one_of({0.0, 0.02}));
    robots.set("duplicate", one_of({0.0, 0.05}));
    Table relays("[relays]");
    relays.set("count", relays_);
    Table carts("[[robots]]\nname = \"carts\"\ncount = 2\nframe_kb = 1");
    carts.set("place", place_name(zones_ + 1));
    if (zones_ > 0) robots.set("place", place_name(zones_));
    trial_.fleet += limits.text() + robots.text() + (zones_ > 0 ? carts : relays).text();
    for (const std::string_view name : {"pool", "spare"}) {
      Table servers("[[servers]]");
      servers.set("name", name);
      servers.set("model_version", name);
      servers.set("count", scattered(1, 3));
      servers.set("slots", 2);
      servers.set("median_ms", one_of({30, 300}));
      if (zones_ > 0) servers.set("place", place_name(below(zones_)));
      trial_.fleet += servers.text();
    }
  }

  std::string part_of(std::string_view group, int count) {
    if (chance(0.3)) return std::string(group);
    const int first = below(count);
    return fmt::format("{}:{}-{}", group, first, first + (chance(0.5) ? 0 : below(count - first)));
  }

  std::string any_nodes() {
    if (!persons_.empty() && chance(0.35)) return persons_[below(persons_.size())];
    if (chance(0.6)) return part_of("relays", relays_);
    return chance(0.6) ? part_of("pickers", robots_) : one_of({"pool", "spare"});
  }

  // Orders and faults crowd around the same moments.
  void add(Table& table, bool ends) {
    const double lasts_s = scattered(one_of({0.01, 2.0}), 15.0);
    double at_s = uniform(0, kOrdersStormEndsS - lasts_s);
    if (chance(0.6)) {
      at_s = moments_s_[below(moments_s_.size())];
      at_s += one_of({-1.2, -0.005, 0.005, 0.02, 1.2, 1.2});
    }
    at_s = table.set("at_s", std::clamp(at_s, 0.0, kOrdersStormEndsS - lasts_s));
    if (ends) table.set("for_s", lasts_s);
    moments_s_.insert(moments_s_.end(), {at_s, at_s + lasts_s});
    trial_.faults.push_back(table.text());
  }

  // They are part of the fleet, since faults name them.
  void draw_persons() {
    Table table("[[persons]]");
    table.set("name", persons_.emplace_back(fmt::format("persons-{}", persons_.size())));
    table.set("target", part_of("pickers", robots_));
    table.set("from_others", chance(0.5));
    table.set("v", one_of({-0.9, -0.2, 0.3}));
    table.set("w", one_of({0.0, 0.5}));
    table.set("delay_ms", one_of({0, 0, 20, 120, 240}));
    add(table, true);
    trial_.fleet += trial_.faults.back();
    trial_.faults.pop_back();
  }

  void draw_order() {
    Table table("[[orders]]");
    const std::string_view verb = table.set("verb", one_of({"hold", "hold", "limit", "model"}));
    if (verb == "limit") table.set("to", one_of({0.1, 0.5}));
    if (verb == "model") table.set("model_version", one_of({"pool", "spare"}));
    const bool has_target = chance(0.6);
    if (has_target) table.set("target", part_of("pickers", robots_));
    if (zones_ > 0) {
      // At a zone, it is the vendor's.
      const int place = chance(0.3) ? below(zones_) : zones_ + below(has_target ? 1 : 2);
      table.set("place", place_name(place));
      if (place >= zones_) table.set("site", place_name(place));
    }
    if (chance(0.1)) table.set("percent", 50);
    if (chance(0.25)) {
      table.set_list("area",
                     one_of({"-1e4, -1e4, 1e4, -1e4, 1e4, 1e4, -1e4, 1e4", "0, 0, 12, 0, 0, 12"}));
    }
    add(table, chance(0.6));
  }

  void draw_fault() {
    if (zones_ > 0 && chance(0.15)) {
      Table table = fault_of("line_down", place_name(below(zones_ + 2)));
      return add(table, true);
    }
    const std::string_view kind = one_of(
        {"kill", "kill", "wipe", "wipe", "power_loss", "pause", "drain", "cut", "cut", "link"});
    Table table = fault_of(kind, any_nodes());
    if (kind == "cut") {
      if (chance(0.7)) table.set("from", any_nodes());
      table.set("one_way", chance(0.3));
    } else if (kind == "link") {
      table.set("jitter_ms", scattered(1.0, 600.0));
      table.set("loss", one_of({0.0, 0.3}));
      table.set("duplicate", one_of({0.0, 1.0}));
    }
    add(table, true);
  }

  int robots_ = scattered(2, 8);
  int relays_ = one_of({1, 2, 2, 3, 3, 4});
  int zones_ = 0;
  std::vector<double> moments_s_{5};
  std::vector<std::string> persons_;
  Trial trial_;
};

}  // namespace

Trial draw_order_trial(std::uint64_t seed, Property property) {
  return OrderDraw(seed, property).trial();
}

}  // namespace leash::search
