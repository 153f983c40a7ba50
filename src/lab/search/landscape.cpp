#include "lab/search/landscape.h"

namespace leash::search {

Landscape::Landscape(std::uint64_t seed, int relays) : dice_("landscape", seed) {
  if (dice_.chance(0.6)) draw_places(relays);
  for (const std::string& place : has_places() ? places_ : std::vector<std::string>{""}) {
    if (!has_places() || dice_.chance(0.6)) draw_radio(place);
    if (dice_.chance(0.15)) draw_radio(place);
  }
}

void Landscape::settle_robots(Table& group, bool can_look_back) {
  if (has_places())
    group.set("place", places_[dice_.chance(0.7) ? 0 : dice_.below(places_.size())]);
  group.set("mid_cycle", dice_.chance(0.3));
  if (!can_look_back || !dice_.chance(0.2)) return;
  group.set("past_frames", dice_.one_of({1, 3}));
  group.set("past_frames_apart_ms", dice_.one_of({0, 100, 400}));
}

void Landscape::settle_servers(Table& group) {
  if (has_places()) group.set("place", places_[dice_.below(places_.size())]);
}

Table Landscape::draw_fault() {
  if (!radios_.empty() && (!has_places() || dice_.chance(0.4))) {
    const Radio& radio = radios_[dice_.below(radios_.size())];
    const int cell = dice_.below(radio.cells);
    return fault_of("radio_down",
                    dice_.chance(0.2) ? radio.name : fmt::format("{}:{}", radio.name, cell));
  }
  const std::string& place = places_[dice_.below(places_.size())];
  if (dice_.chance(0.5)) return fault_of("line_down", place);
  Table fault = fault_of("line_rate", place);
  fault.set("to", dice_.scattered(0.05, 20.0));
  return fault;
}

void Landscape::draw_places(int relays) {
  std::vector<int> counts(2 + dice_.below(3));
  for (; relays > 0; --relays) ++counts[dice_.chance(0.6) ? 0 : dice_.below(counts.size())];
  for (const int count : counts) {
    Table place("[[places]]");
    places_.push_back(place.set("name", fmt::format("place-{}", places_.size())));
    place.set("relays", count);
    if (dice_.chance(0.6)) place.set("line_mbit_s", dice_.scattered(2.0, 500.0));
    place.set("line_queue_ms", dice_.one_of({5, 30, 30, 600}));
    if (count > 0) place.set("shares_servers", dice_.chance(0.8));
    text_ += place.text();
    for (std::size_t other = 0; other + 1 < places_.size(); ++other) {
      if (other > 0 && dice_.chance(0.3)) continue;
      Table path("[[paths]]");
      path.set_list("between", fmt::format(R"("{}", "{}")", places_[other], places_.back()));
      path.set("round_trip_ms", dice_.scattered(1.0, 120.0));
      path.set("jitter_ms", dice_.one_of({0, 2, 20}));
      path.set("loss", dice_.one_of({0.0, 0.001, 0.02}));
      text_ += path.text();
    }
  }
}

// From a radio with room to spare to one that a single robot can fill.
void Landscape::draw_radio(const std::string& place) {
  Table radio("[[radios]]");
  const std::string name = radio.set("name", fmt::format("radio-{}", radios_.size()));
  if (has_places()) radio.set("place", place);
  const int cells = radio.set("cells", dice_.scattered(1, 8));
  radio.set("crowded_cells", dice_.below(2));
  if (dice_.chance(0.4)) radio.set("mbit_s", dice_.scattered(3.0, 100.0));
  radio.set("marks", dice_.chance(0.7));
  radio.set("queue_ms", dice_.one_of({50, 500, 500, 3'000}));
  radio.set("delay_ms", dice_.one_of({0, 0, 8}));
  radio.set("roam_every_m", dice_.one_of({0, 1, 5, 25}));
  radio.set("fade_every_s", dice_.one_of({0, 1, 10}));
  radio.set("rejoin_s", dice_.one_of({0.2, 3.0}));
  radios_.push_back({name, cells});
  text_ += radio.text();
}

}  // namespace leash::search
