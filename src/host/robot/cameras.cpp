#include "host/robot/cameras.h"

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

std::optional<Cameras::Frame> Cameras::add(std::string_view camera, Instant captured,
                                           std::string_view jpeg, std::span<const float> state) {
  if (cameras_.size() == 1) return Frame{captured, captured, jpeg, state};
  Camera& source = *std::ranges::find(cameras_, camera, &Camera::name);
  if (std::exchange(source.seen, true)) source.period = captured - source.captured;
  source.captured = captured;
  source.jpeg = jpeg;
  source.is_new = true;
  if (camera.empty()) state_.assign(state.begin(), state.end());
  if (!std::ranges::all_of(cameras_, &Camera::is_new)) return std::nullopt;
  if (worth_waiting() && ++waits_ < cameras_.size()) return std::nullopt;

  waits_ = 0;
  const Camera& main = cameras_.front();
  Frame frame{main.captured, main.captured, main.jpeg, state_};
  for (Camera& one : cameras_) {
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
bool Cameras::worth_waiting() const {
  std::vector<std::pair<Instant, Duration>> times;
  times.reserve(cameras_.size());
  for (const Camera& one : cameras_) times.emplace_back(one.captured, one.period);
  std::ranges::sort(times);
  const Instant newest = times.back().first;
  // The spread, if each of the oldest cameras in turn gave its next image.
  Instant latest = newest;
  for (std::size_t i = 0; i + 1 < times.size() && times[i].second > 0ms; ++i) {
    latest = std::max(latest, times[i].first + times[i].second);
    if (latest - times[i + 1].first + kLeastGain < newest - times.front().first) return true;
  }
  return false;
}

}  // namespace leash::host
