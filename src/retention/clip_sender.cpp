#include "retention/clip_sender.h"

#include <algorithm>
#include <utility>

#include "base/quotes.h"
#include "base/try.h"
#include "log/images/images.h"

namespace leash::retention {

Result<bool> ClipSender::run(ArchiveLink& archive, const std::function<bool()>& go_on) {
  const std::vector<log::ClipFile> clips = TRY(log::list_clips(disk_));
  Result<> trouble;  // A file's own.
  // Asking again has both ends read the file, so it waits for the archive's word.
  if (const Reply last = archive.last_reply();
      last.kind() != Reply::REFUSED && !last.bucket_fails()) {
    for (auto& [name, state] : states_)
      state = state == State::kNotInBucket ? State::kWanted : state;
  }
  while (true) {
    for (const log::ClipFile& clip : clips) {
      State& state = states_[clip.name];
      const auto is_settled = [&] {
        return state == State::kHeld || state == State::kSkipped || state == State::kNotInBucket;
      };
      // One that has been closed since the listing may have grown.
      if (is_settled() || clip.bytes == 0 || clip.is_second_copy() ||
          disk_.being_written(clip.name) || TRY(disk_.size_of(clip.name)) != clip.bytes) {
        continue;
      }
      while (!is_settled()) {
        if (!go_on()) return true;
        const Result<> taken = take_step(archive, clip, state);
        if (state != State::kSkipped) TRY(taken);
        if (!taken) trouble = taken;
      }
    }
    if (due_ == Check::kNone) return trouble.map([] { return false; });
    TRY(check(archive, clips));
  }
}

std::uint32_t ClipSender::count_unarchived() {
  const Result<std::vector<log::ClipFile>> clips = log::list_clips(disk_);
  if (!clips) return unarchived_;
  std::map<std::string, State> gone = std::exchange(states_, {});
  for (const log::ClipFile& clip : *clips) {
    const auto known = gone.extract(clip.name);
    if (clip.bytes > 0 && !clip.is_second_copy())
      states_[clip.name] = known ? known.mapped() : State::kNew;
  }
  unarchived_ +=
      std::ranges::count_if(gone, [](const auto& clip) { return clip.second != State::kHeld; });
  return unarchived_;
}

std::uint64_t ClipSender::wanted_from() const {
  std::uint64_t next = 0;
  for (const auto& [name, state] : states_) {
    const std::optional<log::ClipFile> clip = log::parse_clip({name});
    if (!clip) continue;
    if (state != State::kHeld && state != State::kSkipped) return clip->number;
    next = clip->number + 1;
  }
  return next;
}

Result<> ClipSender::check(ArchiveLink& archive, std::span<const log::ClipFile> clips) {
  std::vector<io::FileInfo> held;
  for (const log::ClipFile& clip : clips) {
    State& state = states_[clip.name];
    if (state == State::kSkipped) state = State::kWanted;
    if (state == State::kHeld && due_ == Check::kAllChecksums) state = State::kDoubted;
    if (state == State::kHeld) held.push_back({clip.name, clip.bytes});
  }
  const auto doubt = [&](const io::FileInfo& file) {
    states_[file.name] = State::kDoubted;
    return true;
  };
  TRY(find_unlisted(archive, held, doubt));
  if (due_ == Check::kOneChecksum && !held.empty()) doubt(held[rota_.next(held)]);
  due_ = Check::kNone;
  return {};
}

// The archive files a clip under the name in this robot's key.
Result<> ClipSender::check_owner(const log::ClipFile& clip) {
  log::Owners owners = TRY(log::Owners::make(disk_));
  const std::string owner = log::owner_of(disk_, clip, owners);
  if (robot_.empty() || owner == robot_) return {};
  return fail(
      "{} is of {}, so move it to that one's folder in the archive", clip.name,
      owner.empty() ? "a robot that no segment here names" : "the robot " + in_quotes(owner));
}

Result<> ClipSender::take_step(ArchiveLink& archive, const log::ClipFile& clip, State& state) {
  const auto skip = [&](const Error& why) {
    state = State::kSkipped;
    return why;
  };
  const auto settles = [&](Reply::Kind reply) {
    if (reply == Reply::WANTED || reply == Reply::APPENDED) return false;
    state = reply == Reply::NOT_IN_BUCKET ? State::kNotInBucket : State::kHeld;
    return true;
  };
  if (offer_.offer().name() != clip.name) {
    const io::FileInfo file{clip.name, clip.bytes};
    if (state == State::kNew) {
      state = TRY(archive.ask(offer_of(file))) == Reply::LISTED ? State::kHeld : State::kWanted;
      if (state == State::kHeld && archive.last_reply().bucket_fails()) state = State::kNotInBucket;
      return {};
    }
    TRY(check_owner(clip).map_error(skip));
    const Checksum checksum = TRY(checksum_of(disk_, clip.name).map_error(skip));
    Request offer = offer_of(file, checksum.sha256);
    // The archive may have it from before a sector went bad.
    if (settles(TRY(archive.ask(checksum.bad_sector ? offer_of(file) : offer)))) return {};
    if (std::exchange(state, State::kWanted) == State::kDoubted) ++losses_;
    offer_ = std::move(offer);
    sent_ = 0;
  }
  Request request = offer_;
  Offer::Part& part = *request.mutable_offer()->mutable_part();
  part.set_offset(sent_);
  part.set_bytes(TRY(log::salvage(disk_, clip.name, sent_, kPieceBytes).map_error(skip)).bytes);
  const Reply::Kind reply = TRY(archive.ask(request));
  sent_ += part.bytes().size();
  if (reply != Reply::APPENDED) offer_.Clear();
  settles(reply);
  return {};
}

}  // namespace leash::retention
