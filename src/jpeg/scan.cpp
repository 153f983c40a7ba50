#include "jpeg/scan.h"

#include <algorithm>

#include "jpeg/markers.h"

namespace leash::jpeg {
namespace {

using Step = CodedData::Step;

constexpr std::size_t kScanRunBytes = 8;
// Many USB cameras leave a few stray bytes before a marker.
constexpr std::size_t kStrayBytes = 16;

bool is_all_alike(std::string_view bytes) {
  return bytes.empty() || bytes.find_first_not_of(bytes.front()) == std::string_view::npos;
}

// Almost any bytes decode, so padding can stand in for blocks that were lost. A flat picture ends
// in a run too, but its run stops where its blocks do, and zeros in it mean "no detail".
bool was_made_of_padding(const CodedData& data, Unit unit) {
  if (!ends_in_a_run(data.read())) return false;
  const char padding = data.read().back();
  const auto zeros_are_flat = [](const BlockTables& block) { return block.ac->at(0).symbol == 0; };
  return data.unread().starts_with(padding) ||
         (padding == '\0' && !std::ranges::all_of(unit, zeros_are_flat));
}

// Where one picture's data runs into another's, a decoder soon falls into step with the second, and
// so it ends among that one's blocks.
bool goes_on(CodedData& data, Unit unit) {
  if (is_all_alike(data.unread())) return false;
  if (!data.at_fill_bits()) return true;
  if (data.unread().size() <= kStrayBytes) return false;
  Step step = Step::kRead;
  while (step == Step::kRead) step = data.skip(unit);
  return step == Step::kEnded;
}

// The front of `stuffed` that holds `size` bytes of data.
std::string_view holding(std::string_view stuffed, std::size_t size) {
  std::size_t end = 0;
  for (std::size_t mark = stuffed.find('\xff'); mark < end + size;
       mark = stuffed.find('\xff', end)) {
    size -= mark + 1 - end;
    end = stuffed.find('\0', mark) + 1;
  }
  return stuffed.substr(0, end + size);
}

std::string_view up_to(std::string_view bytes, std::string_view part) {
  return {bytes.data(), part.data() + part.size()};
}

}  // namespace

bool ends_in_a_run(std::string_view bytes) {
  return bytes.size() >= kScanRunBytes && is_all_alike(bytes.substr(bytes.size() - kScanRunBytes));
}

Result<std::string_view> count_scan(std::string_view bytes, Unit unit, std::size_t units,
                                    std::size_t restart_interval, const ContentsOf& contents_of) {
  const auto short_by = [&](std::size_t missing) {
    return fail("its data breaks off with {}% of the picture to go",
                (missing * 100 - 1) / units + 1);
  };
  const auto spliced = [] { return fail("its data is not that of one picture"); };
  std::string_view rest = bytes;
  for (std::size_t left = units, restarts = 0;; ++restarts) {
    const Stretch stretch = take_stretch(rest);
    CodedData data(stretch.data);
    const std::size_t after = restart_interval == 0 ? 0 : left - std::min(left, restart_interval);
    for (; left > after; --left) {
      const Step step = contents_of ? data.take(unit, contents_of(units - left)) : data.skip(unit);
      if (step == Step::kEnded) return short_by(left);
      if (step == Step::kInvalid) return spliced();
    }
    if (was_made_of_padding(data, unit)) return fail("padding stands in for the end of its data");
    const std::string_view used = holding(stretch.data, data.read().size());
    const bool is_stray = restart_interval != 0 && data.unread().size() <= kStrayBytes;
    if (!is_stray && goes_on(data, unit)) return spliced();

    const bool restarts_in_turn = stretch.marker == kFirstRestart + restarts % 8;
    if (left == 0) {
      if (restart_interval != 0 && restarts_in_turn) {
        const std::string_view more = take_stretch(rest).data;
        if (more.size() > kStrayBytes && !is_all_alike(more)) return spliced();
      }
      return up_to(bytes, used);
    }
    if (!restarts_in_turn) return is_restart(stretch.marker) ? spliced() : short_by(left);
  }
}

std::string_view delimit_scan(std::string_view bytes) {
  std::string_view rest = bytes;
  Stretch stretch = take_stretch(rest);
  while (is_restart(stretch.marker)) stretch = take_stretch(rest);
  return up_to(bytes, stretch.data);
}

}  // namespace leash::jpeg
