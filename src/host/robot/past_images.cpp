#include "host/robot/past_images.h"

#include <utility>

namespace leash::host {

std::vector<std::string_view> PastImages::before(Instant captured) const {
  std::vector<std::string_view> views;
  for (const Image* image : pick(captured)) views.insert(views.begin(), image->jpeg);
  return views;
}

void PastImages::add(Instant captured, std::string jpeg) {
  if (wanted_.count == 0) return;
  // A camera whose time did not advance has started over.
  if (!images_.empty() && captured <= images_.front().captured) images_.clear();
  images_.push_front({captured, std::move(jpeg)});
  // No later image can pick one that is older than all of this one's.
  const std::vector<const Image*> picked = pick(captured);
  if (std::ssize(picked) < wanted_.count) return;
  while (&images_.back() != picked.back()) images_.pop_back();
}

std::vector<const PastImages::Image*> PastImages::pick(Instant captured) const {
  std::vector<const Image*> picked;
  for (const Image& image : images_) {
    if (std::ssize(picked) == wanted_.count) break;
    if (image.captured > captured - wanted_.apart) continue;
    picked.push_back(&image);
    captured = image.captured;
  }
  return picked;
}

}  // namespace leash::host
