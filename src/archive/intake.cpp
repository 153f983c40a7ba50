#include "archive/intake.h"

#include <boost/algorithm/hex.hpp>
#include <tuple>

#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/batches.h"
#include "log/images/clips.h"
#include "log/read/history.h"
#include "log/read/old_formats.h"

namespace leash::archive {
namespace {

constexpr const char* kIncoming = log::kIncomingName;
constexpr const char* kUnreadableManifest = log::kUnreadableManifestName;
// That names over a month of one robot's files.
constexpr std::uint64_t kComingBackBytes = 250'000;
// Handing each piece to a disk thread cost more than writing it.
constexpr std::size_t kGatheredBytes = 7 * retention::kPieceBytes;

// As log::read_ending(), for the damage and the time alone. Parsing every record would take 40% of
// the archive's time, and an anchor comes each minute.
log::Ending skim(io::Disk& disk, const log::Segment& segment) {
  log::BlockScanner blocks(disk, segment.name, 0);
  std::uint64_t end = 0;
  for (auto next = blocks.next(); next && *next && (*next)->payload; next = blocks.next()) {
    if ((*next)->offset > end + 2) break;  // Two zeros lie between blocks.
    end = (*next)->offset + (*next)->bytes;
  }
  log::Ending ending;
  for (log::BatchScanner tail(disk, segment.name, end - end / 8); tail.next();) {
    ending.tick = tail.batch().ticks_run();
    for (const log::Record& record : tail.batch().records()) {
      if (record.has_anchor()) ending.tick_zero = log::tick_zero_of(record);
    }
  }
  return end + 1 == segment.bytes && ending.tick_zero ? ending : log::read_ending(disk, segment);
}

}  // namespace

std::string folder_name(std::string_view robot) {
  std::string name;
  for (const char letter : robot) {
    const bool special = letter == '/' || letter == '%' || (letter == '.' && name.empty());
    name += special ? fmt::format("%{:02X}", int{letter}) : std::string(1, letter);
  }
  return name;
}

void close_old_folders(const std::filesystem::path& root) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(root, error), end; entry != end;
       entry.increment(error)) {
    if (exists(entry->path() / log::kManifestName, error)) io::close_to_others(entry->path());
  }
}

std::string digest_of(const std::string& sha256) {
  return boost::algorithm::hex_lower(sha256.substr(0, log::kDigestDigits / 2));
}

bool only_asks(const Request& request) {
  return request.has_offer() && request.offer().sha256().empty() && !request.offer().has_part();
}

std::string list_as_coming_back(std::span<const io::FileInfo> files) {
  std::string list;
  for (const io::FileInfo& file : files) {
    if (list.size() < kComingBackBytes) list += fmt::format("{} {}\n", file.name, file.bytes);
  }
  return list;
}

std::string read_coming_back(io::Disk& disk) {
  const std::uint64_t bytes = disk.size_of(log::kRestoringName).value_or(0).value_or(0);
  if (bytes == 0) return {};
  return disk.read(log::kRestoringName, 0, std::min(bytes, kComingBackBytes)).value_or("");
}

bool is_coming_back(std::string_view list, const io::FileInfo& file) {
  return (log::parse_segment(file) || log::parse_clip(file)) &&
         list.find(list_as_coming_back({&file, 1})) != std::string::npos;
}

Result<Reply::Kind> Intake::take(const Request& request) {
  if (request.has_offer()) return take_offer(request.offer());
  if (!incoming_ || request.piece().empty()) return fail("expected the offer of a segment");
  return take_piece(request.piece());
}

Result<Reply::Kind> Intake::take_offer(const Offer& offer) {
  incoming_.reset();
  gathered_.clear();
  ending_.reset();
  offer_ = offer;
  if (log::parse_clip({offer.name()})) return take_clip(offer);
  if (const Result<> valid = retention::check_segment({offer.name(), offer.bytes()}); !valid) {
    return fail("cannot take a file: {}", valid.error().message);
  }
  segment_ = log::parse_segment({offer.name(), offer.bytes()}).value();
  if (offer.has_part()) return take_part(offer.part());
  if (offer.sha256().empty()) return TRY(lists_all(offer)) ? Reply::LISTED : Reply::WANTED;

  // A name that cannot be looked up may be taken.
  const std::optional<std::uint64_t> stored = disk_.size_of(offer.name()).value_or(UINT64_MAX);
  if (!stored && holds_offer(open_name())) {
    TRY(name_as_sent(open_name()));
    return confirm();
  }
  bool held = holds_offer(segment_.name);
  if (stored && !held) {
    // A power cut on the robot can change the unsynced end of a segment that was already sent.
    segment_.name = log::segment_name(segment_.number, segment_.boot, digest_of(offer.sha256()));
    held = holds_offer(segment_.name);
  }
  if (held) return confirm();

  if (disk_.free_bytes().value_or(0) < offer.bytes()) return fail("the archive's disk is full");
  TRY(disk_.remove(kIncoming));
  incoming_ = TRY(disk_.create(kIncoming));
  bytes_to_come_ = offer.bytes();
  return take_piece("");  // A power cut can leave an empty segment.
}

Result<bool> Intake::lists(const io::FileInfo& file, std::string_view coming_back) {
  const bool is_clip = log::parse_clip(file).has_value();
  if (!is_clip) TRY(retention::check_segment(file));
  if (disk_.size_of(file.name).value_or(std::nullopt) != file.bytes)
    return is_coming_back(coming_back, file);
  if (is_clip) return true;
  // A segment that is not in the manifest was never confirmed: it was put here, or a crash came.
  return TRY(manifest())->lists(log::parse_segment(file).value());
}

Result<bool> Intake::lists_all(const Offer& question) {
  const std::string coming_back = read_coming_back(disk_);
  for (const Offer::File& other : question.others()) {
    if (!TRY(lists({other.name(), other.bytes()}, coming_back))) return false;
  }
  return lists({question.name(), question.bytes()}, coming_back);
}

bool Intake::gather(const Request& request) {
  const std::string& piece = request.piece();
  if (!incoming_ || piece.empty() || piece.size() >= bytes_to_come_ ||
      gathered_.size() + piece.size() > kGatheredBytes) {
    return false;
  }
  bytes_to_come_ -= piece.size();
  gathered_ += piece;
  return true;
}

// A segment gets its name last of all, so a name always stands for whole, durable bytes.
Result<Reply::Kind> Intake::take_piece(std::string_view piece) {
  if (piece.size() > bytes_to_come_) return fail("more bytes came than were offered");
  bytes_to_come_ -= piece.size();
  TRY(incoming_->append(std::exchange(gathered_, {}).append(piece)));
  if (bytes_to_come_ > 0) return Reply::WANTED;

  TRY(incoming_->sync());
  incoming_.reset();
  if (!holds_offer(kIncoming))
    return fail("{} does not read back with its checksum", offer_.name());
  TRY(name_as_sent(kIncoming));
  return confirm();
}

Result<> Intake::name_as_sent(const std::string& file) {
  if (!TRY(disk_.size_of(log::sent_name(segment_)))) TRY(disk_.create(log::sent_name(segment_)));
  return disk_.rename(file, segment_.name).map([&] { look_for_damage(); });
}

// No part can change what came before: a file that differs from it is put aside. A power cut or a
// failed sync here can leave anything after the last part that was answered.
Result<Reply::Kind> Intake::take_part(const Offer::Part& part) {
  const std::string name = open_name();
  std::uint64_t held = TRY(disk_.size_of(name)).value_or(0);
  if (part.offset() > held || part.bytes().empty()) return Reply::WANTED;
  std::string_view news = part.bytes();
  std::size_t overlap = std::min<std::uint64_t>(held - part.offset(), news.size());
  if (overlap > 0 && !news.starts_with(TRY(disk_.read(name, part.offset(), overlap)))) {
    TRY(put_open_copy_aside());
    if (part.offset() > 0) return Reply::WANTED;
    held = overlap = 0;
  }
  news.remove_prefix(overlap);
  const std::uint64_t bytes = held + news.size();
  TRY(retention::check_segment({name, bytes}));
  // A file that begins under its own name could be left empty, which would read as damage.
  if (held == 0) TRY(disk_.remove(kIncoming));
  std::unique_ptr<io::File> file = TRY(held == 0 ? disk_.create(kIncoming) : disk_.extend(name));
  TRY(file->append(news).and_then([&] { return file->sync(); }));
  file.reset();
  if (held == 0) TRY(disk_.rename(kIncoming, name));
  if (part.offset() == 0) TRY(list({name, segment_.number, segment_.boot, bytes}, true));
  return Reply::APPENDED;
}

Result<> Intake::put_open_copy_aside() {
  const std::string digest = digest_of(TRY(retention::sha256_of(disk_, open_name())));
  const std::string aside = log::segment_name(segment_.number, segment_.boot,
                                              fmt::format("{}-{}", log::kOpenVariant, digest));
  warn_(fmt::format("{} differs from what the robot has, as after a power cut, and is kept as {}",
                    open_name(), aside));
  return disk_.rename(open_name(), aside);
}

std::string Intake::open_name() const {
  return log::segment_name(segment_.number, segment_.boot, log::kOpenVariant);
}

// It may hold more than the sealed segment, if the robot's disk lost some or was restored.
Result<> Intake::drop_open_copy() {
  const std::optional<std::uint64_t> bytes = TRY(disk_.size_of(open_name()));
  if (!bytes || segment_.name != log::segment_name(segment_.number, segment_.boot)) return {};
  const std::string open = TRY(disk_.read(open_name(), 0, *bytes));
  if (TRY(disk_.read(segment_.name, 0, *bytes)) == open) return disk_.remove(open_name());
  return fail("kept {}, which holds what the sealed segment does not", open_name());
}

Result<log::Manifest*> Intake::manifest() {
  if (manifest_) return &*manifest_;
  Result<log::Manifest> read = log::Manifest::read(disk_);
  if (read && disk_.size_of(kUnreadableManifest).value_or(std::nullopt)) {
    TRY(read->write(disk_));
    TRY(disk_.remove(kUnreadableManifest));
  }
  // Only the one that was put aside may be at fault, or the failure may have passed.
  if (!read) read = log::Manifest::read_file(disk_, log::kManifestName);
  if (!read && disk_.size_of(kUnreadableManifest).value_or(0)) {
    return fail("{}, and there is already a {}; if it stays so, delete {}", read.error().message,
                kUnreadableManifest, log::kManifestName);
  }
  if (!read) {
    // Otherwise nothing would ever be confirmed again, and the robot's disk would fill.
    TRY(disk_.rename(log::kManifestName, kUnreadableManifest));
    warn_(fmt::format("began a new manifest, and kept the old as {}: {}", kUnreadableManifest,
                      read.error().message));
  }
  manifest_ = std::move(read).value_or(log::Manifest());
  if (log::complete_old_lines(disk_, *manifest_)) TRY(manifest_->write(disk_));
  return &*manifest_;
}

Result<> Intake::list(const log::Segment& segment, bool found) {
  log::Manifest& listed = *TRY(manifest());
  bool news = false;
  // A folder's first manifest takes in all that is there.
  if (listed.entries().empty()) {
    for (const log::Segment& there : TRY(log::list_history(disk_))) {
      if (disk_.settle(there.name)) news |= listed.add(disk_, there, true);
    }
  }
  // One from the middle of a listed boot changes nothing.
  if (!listed.lists(segment) || segment.number == listed.find(segment.boot)->last)
    news |= listed.add(disk_, segment, found, ending_ ? &*ending_ : nullptr);
  return news ? listed.write(disk_) : Result<>();
}

Result<Reply::Kind> Intake::confirm() {
  TRY(list(segment_, false));
  std::ignore = disk_.remove(log::sent_name(segment_));  // One that stays says nothing false.
  if (const Result<> dropped = drop_open_copy(); !dropped) warn_(dropped.error().message);
  return Reply::CONFIRMED;
}

// A file that was copied here by hand may be only in the cache. One that cannot be synced or read
// counts as a different one, so that the robot sends its own.
bool Intake::holds_offer(const std::string& name) {
  if (disk_.size_of(name).value_or(std::nullopt) != offer_.bytes()) return false;
  const Result<std::string> sha256 =
      disk_.settle(name).and_then([&] { return retention::sha256_of(disk_, name); });
  if (!sha256) warn_(sha256.error().message);
  return sha256 && *sha256 == offer_.sha256();
}

void Intake::look_for_damage() {
  if (segment_.name != offer_.name()) warn_("kept a second, different copy as " + segment_.name);
  ending_ = skim(disk_, segment_);
  if (ending_->damage.empty()) return;
  warn_(fmt::format("{} came damaged, so check the robot's disk: {}", segment_.name,
                    ending_->damage));
}

}  // namespace leash::archive
