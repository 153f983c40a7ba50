#include "host/robot/limit_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <sstream>

namespace leash::host {
namespace {

constexpr std::string_view kPrefix = "speed_limit.";
constexpr int kMaxLines = 100'000;
constexpr std::size_t kMaxLineBytes = 32;
// The log's syncs share the disk, so a limit that keeps changing is seldom synced.
constexpr Duration kSteady = 500ms;
constexpr Duration kSyncPeriod = 5s;

template <typename Number>
bool parse(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

// Newest first.
using Files = std::map<std::uint64_t, io::FileInfo, std::greater<>>;

Result<Files> list_files(io::Disk& disk) {
  return disk.list().map([](const std::vector<io::FileInfo>& all) {
    Files files;
    for (const io::FileInfo& file : all) {
      std::uint64_t number = 0;
      if (file.name.starts_with(kPrefix) && parse(file.name.substr(kPrefix.size()), number)) {
        files[number] = file;
      }
    }
    return files;
  });
}

}  // namespace

Result<double> LimitFile::load() {
  const Result<Files> files = list_files(disk_);
  if (!files) return tl::unexpected(files.error());
  if (!files->empty()) number_ = files->begin()->first;
  Result<double> found = HUGE_VAL;
  for (const auto& [number, file] : *files) {
    if (file.bytes == 0) continue;
    const Result<std::string> text = disk_.read(file.name, 0, kMaxLines * kMaxLineBytes);
    if (!text) return tl::unexpected(text.error());
    std::istringstream lines(text->substr(0, text->rfind('\n') + 1));
    for (std::string line; lines >> line;) {
      if (double m_s = 0; parse(line, m_s)) saved_ = m_s;
    }
    if (saved_) return *saved_;
    // Unless a crash cut its first line short, in which case the one before it is still there.
    found = fail("the file {} is damaged", file.name);
  }
  if (found) saved_ = *found;
  return found;
}

Result<> LimitFile::save(Instant now, double m_s) {
  if (!file_ || lines_ == kMaxLines) {
    // With a file open, a change needs only an append. Until then nothing is lost without one.
    const bool needed = saved_ != m_s || sync_due_ != kNever;
    const Result<> started = start_anew(m_s);
    return needed ? started : Result<>();
  }
  Result<> saved;
  if (std::exchange(saved_, m_s) != m_s) {
    saved = file_->append(fmt::format("{}\n", m_s));
    ++lines_;
    sync_due_ = std::min(now + kSteady, synced_at_ + kSyncPeriod);
  }
  if (saved && now >= sync_due_) {
    saved = file_->sync();
    synced_at_ = now;
    sync_due_ = kNever;
  }
  if (saved) return {};
  saved_.reset();
  return start_anew(m_s);
}

Result<> LimitFile::start_anew(double m_s) {
  file_.reset();
  sync_due_ = kNever;
  const std::string name = fmt::format("{}{}", kPrefix, ++number_);
  Result<std::unique_ptr<io::File>> file = disk_.create(name);
  Result<> written =
      file.and_then([&](const auto& open) { return open->append(fmt::format("{}\n", m_s)); })
          .and_then([&] { return (*file)->sync(); });
  if (!written) {
    std::ignore = disk_.remove(name);
    return written;
  }
  file_ = *std::move(file);
  lines_ = 1;
  saved_ = m_s;
  for (const auto& [number, old] : list_files(disk_).value_or(Files())) {
    if (number != number_) std::ignore = disk_.remove(old.name);
  }
  return {};
}

}  // namespace leash::host
