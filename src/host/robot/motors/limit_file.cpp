#include "host/robot/motors/limit_file.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/try.h"

namespace leash::host {
namespace {

constexpr std::string_view kPrefix = "speed_limit=";
constexpr Duration kSteady = 500ms;
constexpr Duration kRaisePeriod = 5s;
constexpr double kFloor = 0.8;

}  // namespace

Result<double> LimitFile::load() {
  TRY(find());
  for (const std::string_view name : names_) {
    double m_s = 0;
    const auto [end, error] = std::from_chars(name.begin() + kPrefix.size(), name.end(), m_s);
    if (error != std::errc() || end != name.end() || std::isnan(m_s)) {
      return fail("the file {} does not name the one limit", name);
    }
    // A backup that is copied in brings a second, and nothing shows which is the later.
    limit_ = std::min(limit_, m_s);
  }
  if (names_.size() <= 1) saved_ = limit_;
  return limit_;
}

Result<> LimitFile::save(Instant now, double m_s) {
  // Its folder may have been moved, emptied or replaced. With no file there is no limit.
  const bool matters = saved_ && std::min(*saved_, m_s) != HUGE_VAL;
  if (matters && (names_.empty() || !disk_.size_of(names_.front()).value_or(std::nullopt))) {
    saved_.reset();
  }
  const bool was_steady = now >= steady_at_;
  if (std::exchange(limit_, m_s) != m_s) steady_at_ = now + kSteady;
  if (was_steady || !saved_) return write(now, m_s);
  return m_s < *saved_ || now >= raise_due() ? write(now, kFloor * m_s) : Result<>();
}

Instant LimitFile::next_due() const {
  return saved_ == limit_ ? kNever : std::min(steady_at_, raise_due());
}

Instant LimitFile::raise_due() const {
  return kFloor * limit_ > saved_ ? written_at_ + kRaisePeriod : kNever;
}

Result<> LimitFile::find() {
  return disk_.list().map([this](const std::vector<io::FileInfo>& files) {
    names_.clear();
    for (const io::FileInfo& file : files) {
      if (file.name.starts_with(kPrefix)) names_.push_back(file.name);
    }
  });
}

Result<> LimitFile::write(Instant now, double m_s) {
  if (saved_ == m_s) return {};
  const std::string name = fmt::format("{}{}", kPrefix, m_s);
  Result<> written = saved_ ? Result<>() : find();
  if (written && names_.empty()) written = disk_.create(name).map([](auto&&) {});
  for (const std::string& old : std::exchange(names_, {name})) {
    if (written) written = disk_.rename(old, name);
  }
  saved_ = written ? std::optional(m_s) : std::nullopt;
  written_at_ = now;
  return written;
}

}  // namespace leash::host
