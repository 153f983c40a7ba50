#include "host/robot/images/past_images.h"

#include <algorithm>

namespace leash::host {
namespace {

constexpr std::size_t kGapsKept = 4;
constexpr Duration kHarmlessGap = 250ms;  // A few lost frames.
constexpr Duration kLongestGap = 1s;      // After which the robot halts.

}  // namespace

bool PastImages::breaks_off(Instant captured) const {
  if (images_.empty()) return false;
  const Duration gap = captured - images_.front().captured;
  const Duration usual = gaps_.empty() ? kLongestGap : std::ranges::max(gaps_);
  return gap <= 0s ||
         gap > std::max(2 * wanted_.apart, std::clamp(2 * usual, kHarmlessGap, kLongestGap));
}

std::vector<std::string_view> PastImages::before(Instant captured) const {
  std::vector<std::string_view> views;
  if (breaks_off(captured)) return views;
  for (const Image& image : images_) {
    if (std::ssize(views) == wanted_.count) break;
    if (image.captured > captured - wanted_.apart) continue;
    views.insert(views.begin(), image.jpeg);
    captured = image.captured;
  }
  return views;
}

void PastImages::add(Instant captured, std::string_view jpeg) {
  if (wanted_.count == 0) return;
  const bool is_new_start = breaks_off(captured);
  const std::vector<std::string_view> picked = before(captured);
  if (gaps_.size() == kGapsKept) gaps_.pop_front();
  if (!images_.empty()) gaps_.push_back(captured - images_.front().captured);
  if (is_new_start) images_.clear();
  images_.push_front({captured, std::string(jpeg)});
  // No later image can pick one that is older than all of this one's.
  if (std::ssize(picked) < wanted_.count) return;
  while (images_.back().jpeg.data() != picked.front().data()) images_.pop_back();
}

}  // namespace leash::host
