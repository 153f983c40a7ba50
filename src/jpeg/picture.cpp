#include "jpeg/picture.h"

#include <algorithm>
#include <array>
#include <vector>

#include "jpeg/huffman.h"
#include "jpeg/markers.h"
#include "jpeg/scan.h"

namespace leash::jpeg {
namespace {

// Some drivers leave a USB payload's header in front.
constexpr std::size_t kMaxLeadingBytes = 64;
constexpr int kMaxScans = 100;
constexpr int kMaxComponents = 4;
constexpr std::uint64_t kEveryCoefficient = ~std::uint64_t{0};

struct Component {
  int id = 0;
  int across = 1;  // Blocks in a unit.
  int down = 1;
  int steps_table = 0;
  std::uint64_t finished = 0;  // A bit for each coefficient that has had its last scan.
};

struct Member {
  Component* component;
  int dc_table;
  int ac_table;
};

std::size_t divide_up(std::size_t size, std::size_t by) { return (size + by - 1) / by; }

class Examiner {
 public:
  Examiner(std::string_view bytes, Effort effort, BlockPrint::Parts* parts)
      : rest_(bytes), effort_(effort), parts_(parts) {}

  Result<std::optional<Picture>> run() {
    while (!is_finished()) {
      const Marker marker = take_stretch(rest_).marker;
      if (marker == kStartOfImage && scans_ == 0) {
        // Whatever came before belongs to a frame that the camera gave up.
        *this = Examiner(rest_, effort_, parts_);
        picture_.bytes = {rest_.data() - 2, 2};
        continue;
      }
      if (marker == kNoMarker || marker == kEndOfImage || marker == kStartOfImage) {
        if (scans_ == 0) return std::nullopt;
        return fail("it ends before its last scan");
      }
      if (is_restart(marker)) continue;
      const std::string_view body = take_segment(rest_);
      if (marker != kStartOfScan) {
        read_segment(marker, body);
      } else if (components_.empty()) {
        return std::nullopt;
      } else if (const Result<> scan = read_scan(body); !scan) {
        return tl::unexpected(scan.error());
      }
    }
    return picture_;
  }

 private:
  [[nodiscard]] bool is_finished() const {
    return scans_ > 0 && std::ranges::all_of(components_, [](const Component& component) {
             return component.finished == kEveryCoefficient;
           });
  }

  void read_segment(Marker marker, std::string_view body) {
    switch (marker) {
      case kBaselineFrame:
      case kExtendedFrame:
      case kProgressiveFrame:
      case kArithmeticFrame:
      case kArithmeticProgressiveFrame:
        if (scans_ == 0) read_frame(marker, body);
        break;
      case kHuffmanTables:
        while (!body.empty()) {
          const std::string_view table = body.substr(1, HuffmanTable::size_of(body.substr(1)));
          definitions_[byte_at(body, 0) >> 4 & 1][byte_at(body, 0) & 3] = table;
          body.remove_prefix(1 + table.size());
        }
        break;
      case kQuantisationTables:
        read_steps(body);
        break;
      case kRestartInterval:
        restart_interval_ = word_at(body, 0);
        break;
      case kExif:
        if (picture_.exif.empty() && body.starts_with("Exif")) picture_.exif = body;
        break;
      default:
        break;
    }
  }

  void read_steps(std::string_view body) {
    while (!body.empty()) {
      const std::size_t width = byte_at(body, 0) >> 4 == 0 ? 1 : 2;
      Fineness& table = fineness_[byte_at(body, 0) & 3];
      for (std::size_t i = 0; i < table.size(); ++i) {
        const int step = (width == 1 ? byte_at : word_at)(body, 1 + width * i);
        table[i] = 1 / static_cast<float>(std::max(step, 1));
      }
      body.remove_prefix(std::min(body.size(), 1 + width * table.size()));
    }
  }

  void read_frame(Marker marker, std::string_view body) {
    picture_.progressive = marker == kProgressiveFrame;
    is_arithmetic_ = marker >= kArithmeticFrame;
    picture_.height = word_at(body, 1);
    picture_.width = word_at(body, 3);
    components_.clear();
    const int count = byte_at(body, 5);
    if (picture_.width == 0 || picture_.height == 0 || count > kMaxComponents) return;
    for (int i = 0; i < count; ++i) {
      const int sampling = byte_at(body, 7 + 3 * i);
      components_.push_back({.id = byte_at(body, 6 + 3 * i),
                             .across = std::clamp(sampling >> 4, 1, 4),
                             .down = std::clamp(sampling & 15, 1, 4),
                             .steps_table = byte_at(body, 8 + 3 * i) & 3});
    }
  }

  Result<> read_scan(std::string_view header) {
    if (++scans_ > kMaxScans) return fail("it has over {} scans", kMaxScans);
    if (is_arithmetic_) return fail("it is arithmetic-coded, which hides a lost end");
    std::vector<Member> members;
    for (int i = 0; i < std::max(1, byte_at(header, 0)); ++i) {
      // Some cameras give every component the same id.
      const auto component = std::ranges::find_if(components_, [&](const Component& candidate) {
        return candidate.id == byte_at(header, 1 + 2 * i) &&
               std::ranges::count(members, &candidate, &Member::component) == 0;
      });
      if (component == components_.end()) return fail("a scan's header is wrong");
      const int tables = byte_at(header, 2 + 2 * i);
      members.push_back({&*component, tables >> 4 & 3, tables & 3});
    }
    const std::uint64_t finished =
        finished_by(header.substr(std::min(header.size(), 1 + 2 * members.size())));
    for (const Member& member : members) member.component->finished |= finished;

    std::string_view data = delimit_scan(rest_);
    std::string_view after = rest_.substr(data.size());
    const bool is_closed = take_stretch(after).marker == kEndOfImage;
    const bool ends_well = is_closed && !ends_in_a_run(data);
    if (!picture_.progressive && (effort_ != Effort::kCountIfPadded || !ends_well)) {
      const Result<std::string_view> counted = count(members);
      if (!counted) return tl::unexpected(counted.error());
      data = *counted;
    } else if (is_finished() && ends_in_a_run(data)) {
      // If this run stood in for lost data, the decoder will now miss it.
      constexpr std::size_t kOwnBytes = 4;
      // A plain picture's own run ends at the marker, and is never as long as a buffer's padding.
      constexpr std::size_t kLongestOwnRun = 64 * 1024;
      const std::size_t sure = data.find_last_not_of(data.back()) + 1 + kOwnBytes;
      if (is_closed && data.size() - sure <= kLongestOwnRun) {
        picture_.doubtful_bytes = data.size() - sure;
      } else {
        data = data.substr(0, sure);
      }
    }
    rest_.remove_prefix(data.size());
    picture_.bytes = {picture_.bytes.data(), rest_.data()};
    picture_.data = {scans_ == 1 ? data.data() : picture_.data.data(), rest_.data()};
    return {};
  }

  // Sequential scans hold every coefficient, whatever some cameras write in these three bytes.
  [[nodiscard]] std::uint64_t finished_by(std::string_view selection) const {
    if (!picture_.progressive) return kEveryCoefficient;
    if ((byte_at(selection, 2) & 15) != 0) return 0;
    return kEveryCoefficient << (byte_at(selection, 0) & 63) &
           kEveryCoefficient >> (63 - (byte_at(selection, 1) & 63));
  }

  [[nodiscard]] std::optional<HuffmanTable> table(Coefficients kind, int id) const {
    const std::string_view defined = definitions_[static_cast<int>(kind)][id];
    return HuffmanTable::read(kind, defined.empty() ? HuffmanTable::standard(kind, id) : defined);
  }

  [[nodiscard]] Result<std::string_view> count(const std::vector<Member>& members) const {
    std::array<std::optional<HuffmanTable>, 2 * kMaxComponents> tables;
    std::vector<BlockTables> unit;
    const bool interleaved = members.size() > 1;
    for (std::size_t i = 0; i < members.size(); ++i) {
      const auto& dc = tables[2 * i] = table(Coefficients::kDc, members[i].dc_table);
      const auto& ac = tables[2 * i + 1] = table(Coefficients::kAc, members[i].ac_table);
      if (!dc || !ac) return fail("a Huffman table is missing or wrong");
      const Component& component = *members[i].component;
      unit.insert(unit.end(), interleaved ? component.across * component.down : 1,
                  {&*dc, &*ac, &fineness_[component.steps_table], &component - components_.data()});
    }
    const auto units_along = [&](int pixels, int Component::*blocks) {
      const int most = std::ranges::max(components_, {}, blocks).*blocks;
      const int own = interleaved ? 1 : members.front().component->*blocks;
      return divide_up(static_cast<std::size_t>(pixels) * own, 8 * static_cast<std::size_t>(most));
    };
    const std::size_t across = units_along(picture_.width, &Component::across);
    const std::size_t down = units_along(picture_.height, &Component::down);
    const ContentsOf part = [&](std::size_t i) -> Contents& { return parts_->at(i, across, down); };
    return count_scan(rest_, unit, across * down, restart_interval_,
                      parts_ != nullptr ? part : nullptr);
  }

  std::string_view rest_;
  Effort effort_;
  BlockPrint::Parts* parts_;
  Picture picture_;
  bool is_arithmetic_ = false;
  std::vector<Component> components_;
  std::array<std::array<std::string_view, 4>, 2> definitions_;  // By kind and id.
  std::array<Fineness, 4> fineness_{};
  std::size_t restart_interval_ = 0;
  int scans_ = 0;
};

Result<std::optional<Picture>> find_picture(std::string_view bytes, Effort effort,
                                            BlockPrint::Parts* parts) {
  const std::size_t start = bytes.substr(0, kMaxLeadingBytes).find("\xff\xd8");
  if (start == std::string_view::npos) return std::nullopt;
  return Examiner(bytes.substr(start), effort, parts).run().map_error([](const Error& why) {
    return Error{"the image is no whole JPEG: " + why.message};
  });
}

}  // namespace

Result<std::optional<Picture>> examine(std::string_view bytes, Effort effort) {
  return find_picture(bytes, effort, nullptr);
}

Result<> read_parts(std::string_view bytes, BlockPrint::Parts& parts) {
  return find_picture(bytes, Effort::kCount, &parts).map([](const auto&) {});
}

}  // namespace leash::jpeg
