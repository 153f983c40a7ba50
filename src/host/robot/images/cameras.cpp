#include "host/robot/images/cameras.h"

#include <algorithm>
#include <utility>

namespace leash::host {
namespace {

// More than stamps jitter, so that cameras which are evenly spread keep to one order.
constexpr Duration kLeastGain = 5ms;

}  // namespace

Cameras::Cameras(const std::vector<std::string>& others) : cameras_(1) {
  for (const std::string& name : others) cameras_.push_back({name});
}

bool Cameras::has(std::string_view camera) const {
  return std::ranges::count(cameras_, camera, &Camera::name) > 0;
}

std::optional<Cameras::Frame> Cameras::add(Instant now, std::string_view camera, Instant captured,
                                           std::string_view jpeg, std::span<const float> state,
                                           jpeg::SharedRaw raw) {
  Camera& source = *std::ranges::find(cameras_, camera, &Camera::name);
  if (source.seen && captured <= source.captured) return std::nullopt;
  if (std::exchange(source.seen, true)) source.period = captured - source.captured;
  source.captured = captured;
  if (cameras_.size() == 1 && !raw) return Frame{captured, captured, jpeg, state};
  source.arrived = now;
  source.jpeg = jpeg;
  source.raw = std::move(raw);
  source.is_new = true;
  if (camera.empty()) state_.assign(state.begin(), state.end());
  if (!std::ranges::all_of(cameras_, &Camera::is_new)) return std::nullopt;
  if (worth_waiting(now) && ++waits_ < cameras_.size()) return std::nullopt;

  waits_ = 0;
  const Camera& main = cameras_.front();
  Frame frame{main.captured, main.captured, main.jpeg, state_};
  const bool has_raw = std::ranges::any_of(cameras_, [](const Camera& one) { return !!one.raw; });
  for (Camera& one : cameras_) {
    if (has_raw) frame.raws.push_back(std::move(one.raw));
    one.is_new = false;
    frame.captured = std::min(frame.captured, one.captured);
    if (&one != &main) frame.views.push_back({one.name, one.jpeg});
  }
  return frame;
}

std::string Cameras::name_those_behind(Instant time) const {
  std::string names;
  for (const Camera& one : cameras_) {
    if (cameras_.size() == 1 || (one.seen && one.captured >= time)) continue;
    names += names.empty() ? "no fresh image from the " : " or the ";
    names += (one.name.empty() ? "main" : one.name) + " camera";
  }
  return names;
}

// Cameras that fire together would otherwise stay paired a whole period apart, if they once were.
bool Cameras::worth_waiting(Instant now) const {
  std::vector<const Camera*> by_age;
  by_age.reserve(cameras_.size());
  for (const Camera& one : cameras_) by_age.push_back(&one);
  std::ranges::stable_sort(by_age, {}, &Camera::captured);
  // The frame's age as it leaves, if each of the oldest cameras in turn gave its next image.
  Instant leaves = now;
  Instant oldest_next = kNever;
  for (std::size_t i = 0; i + 1 < by_age.size() && by_age[i]->period > 0ms; ++i) {
    leaves = std::max(leaves, by_age[i]->arrived + by_age[i]->period);
    oldest_next = std::min(oldest_next, by_age[i]->captured + by_age[i]->period);
    const Duration age = leaves - std::min(oldest_next, by_age[i + 1]->captured);
    if (age + kLeastGain < now - by_age.front()->captured) return true;
  }
  return false;
}

}  // namespace leash::host
