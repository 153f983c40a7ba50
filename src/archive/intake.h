// The archive's side of one conversation, on the folder of the robot that proved its name.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "io/warnings.h"
#include "log/read/manifest.h"
#include "log/read/outline.h"
#include "retention/transfer.h"

namespace leash::archive {

using retention::Offer;
using retention::Reply;
using retention::Request;

// The robot's name, with %XX for each character that a folder's name cannot safely have there.
std::string folder_name(std::string_view robot);

// Closes to other users the robots' folders that a release up to 0.4.0 left open.
void close_old_folders(const std::filesystem::path& root);

// What tells a second copy from the first, in its name.
std::string digest_of(const std::string& sha256);

// Whether it leaves the folder as it is.
bool only_asks(const Request& request);

// The text of log::kRestoringName. It names the newest files that are on their way back from the
// bucket, so that no robot sends those again. `files` has the newest first.
std::string list_as_coming_back(std::span<const io::FileInfo> files);
std::string read_coming_back(io::Disk& disk);
bool is_coming_back(std::string_view list, const io::FileInfo& file);

struct Confirmed {
  std::string name;  // On the archive's disk.
  std::string sha256;
};

// It never changes a byte that it has stored, and keeps a damaged segment as it came.
class Intake {
 public:
  // Every name on `disk` must be durable, as make_disk() leaves them.
  Intake(io::Disk& disk, io::Warn warn) : disk_(disk), warn_(std::move(warn)) {}

  // Blocks. An error is a refusal, and the Intake must then be used no more.
  Result<Reply::Kind> take(const Request& request);
  // Takes a piece with no call to the disk, if it can wait for the next. The reply is then WANTED.
  bool gather(const Request& request);
  // For when something else may have written it.
  void forget_manifest() { manifest_.reset(); }
  // The file that the last take() confirmed, if it did.
  [[nodiscard]] Confirmed confirmed() const { return {segment_.name, offer_.sha256()}; }

 private:
  Result<Reply::Kind> take_offer(const Offer& offer);
  Result<Reply::Kind> take_piece(std::string_view piece);
  Result<Reply::Kind> take_part(const Offer::Part& part);
  Result<Reply::Kind> take_clip(const Offer& offer);
  Result<bool> lists(const io::FileInfo& file, std::string_view coming_back);
  Result<bool> lists_all(const Offer& question);
  Result<> name_as_sent(const std::string& file);
  Result<Reply::Kind> confirm();
  Result<> list(const log::Segment& segment, bool found);
  Result<> put_open_copy_aside();
  Result<> drop_open_copy();
  Result<log::Manifest*> manifest();
  [[nodiscard]] std::string open_name() const;
  bool holds_offer(const std::string& name);
  void look_for_damage();

  io::Disk& disk_;
  io::Warn warn_;
  Offer offer_;
  log::Segment segment_;  // The offer's, under the name that it gets here. A clip has only that.
  std::optional<log::Ending> ending_;      // Of that segment, if it has just come.
  std::optional<log::Manifest> manifest_;  // As it was last read or written.
  std::unique_ptr<io::File> incoming_;
  std::string gathered_;
  std::uint64_t bytes_to_come_ = 0;
};

}  // namespace leash::archive
