#include "host/robot/past_images.h"

namespace leash::host {

std::vector<std::string_view> PastImages::before(Instant captured) const {
  std::vector<std::string_view> views;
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
  // A camera whose time did not advance has started over.
  if (!images_.empty() && captured <= images_.front().captured) images_.clear();
  images_.push_front({captured, std::string(jpeg)});
  // No later image can pick one that is older than all of this one's.
  const std::vector<std::string_view> picked = before(captured);
  if (std::ssize(picked) < wanted_.count) return;
  while (images_.back().jpeg.data() != picked.front().data()) images_.pop_back();
}

}  // namespace leash::host
