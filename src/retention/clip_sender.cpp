#include "retention/clip_sender.h"

#include <algorithm>

#include "base/try.h"

namespace leash::retention {

Result<bool> ClipSender::run(ArchiveLink& archive, const std::function<bool()>& go_on) {
  const std::vector<log::ClipFile> clips = TRY(log::list_clips(disk_));
  if (!clips.empty()) settled_.erase(settled_.begin(), settled_.lower_bound(clips.front().name));
  for (const log::ClipFile& clip : clips) {
    // One that has been closed since the listing may have grown.
    if (settled_.contains(clip.name) || clip.bytes == 0 || disk_.being_written(clip.name) ||
        TRY(disk_.size_of(clip.name)) != clip.bytes) {
      continue;
    }
    for (bool done = false; !done; done = TRY(send_next_part(archive, clip))) {
      if (!go_on()) return true;
    }
    settled_.insert(clip.name);
  }
  return false;
}

Result<bool> ClipSender::send_next_part(ArchiveLink& archive, const log::ClipFile& clip) {
  const auto give_up = [&](const Error& why) {
    settled_.insert(clip.name);
    return why;
  };
  Request request;
  Offer& offer = *request.mutable_offer();
  if (offer_.name() != clip.name) {
    offer.set_name(clip.name);
    offer.set_bytes(clip.bytes);
    if (TRY(archive.ask(request)) == Reply::LISTED) return true;
    offer.set_sha256(TRY(sha256_of(disk_, clip.name).map_error(give_up)));
    offer_ = offer;
    sent_ = 0;
  }
  offer = offer_;
  offer.mutable_part()->set_offset(sent_);
  offer.mutable_part()->set_bytes(
      TRY(disk_.read(clip.name, sent_, kPieceBytes).map_error(give_up)));
  const Reply::Kind reply = TRY(archive.ask(request));
  sent_ += offer.part().bytes().size();
  if (reply != Reply::APPENDED) offer_.Clear();
  return reply == Reply::CONFIRMED || reply == Reply::LISTED;
}

}  // namespace leash::retention
