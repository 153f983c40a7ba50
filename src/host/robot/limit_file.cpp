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
constexpr int kMaxLines = 10'000;
constexpr std::size_t kMaxLineBytes = 32;
constexpr Duration kSteady = 500ms;
constexpr Duration kRaisePeriod = 5s;
constexpr double kFloor = 0.8;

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
    if (saved_) return limit_ = *saved_;
    // Unless a crash cut its first line short, in which case the one before it is still there.
    found = fail("the file {} is damaged", file.name);
  }
  if (found) saved_ = *found;
  return found;
}

Result<> LimitFile::save(Instant now, double m_s) {
  const bool was_steady = now >= steady_at_;
  if (std::exchange(limit_, m_s) != m_s) steady_at_ = now + kSteady;
  if (was_steady || !saved_) return write(now, m_s);
  const bool raises = kFloor * m_s > *saved_ && now >= written_at_ + kRaisePeriod;
  return m_s < *saved_ || raises ? write(now, kFloor * m_s) : Result<>();
}

Result<> LimitFile::write(Instant now, double m_s) {
  if (saved_ == m_s) {
    if (!file_) std::ignore = start_anew(m_s);  // So that a change needs only one sync.
    return {};
  }
  written_at_ = now;
  saved_.reset();
  const auto sync = [&] { return file_->sync(); };
  if (!file_ || ++lines_ > kMaxLines || !file_->append(fmt::format("{}\n", m_s)).and_then(sync)) {
    return start_anew(m_s);
  }
  saved_ = m_s;
  return {};
}

Result<> LimitFile::start_anew(double m_s) {
  file_.reset();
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
