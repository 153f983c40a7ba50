#include "lab/records/reader.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "base/try.h"
#include "io/disk/descriptor.h"
#include "lab/records/codec.h"
#include "lab/records/folder.h"

namespace leash::records {
namespace {

namespace fs = std::filesystem;

BlockHeader header_at(const char* bytes) {
  BlockHeader header;
  std::memcpy(&header, bytes, sizeof header);
  return header;
}

auto damaged(const fs::path& file, std::size_t offset) {
  return fail("{} is damaged at byte {}: copy the folder again", file.string(), offset);
}

}  // namespace

template <typename... Records>
Result<> Reader::decode(std::string_view robot, std::vector<Records>&... lists) const {
  const auto found = blocks_.find(robot);
  if (found == blocks_.end()) return {};
  const auto collect = [all = std::tie(lists...)]<typename Record>(const Record& record) {
    if constexpr ((std::is_same_v<Record, Records> || ...)) {
      std::get<std::vector<Record>&>(all).push_back(record);
    }
  };
  for (const auto [file, offset] : found->second) {
    const char* start = files_[file].bytes.get() + offset;
    const BlockHeader header = header_at(start);
    Decoder decoder({start + sizeof header + robot.size(), header.record_bytes});
    if (!decoder.read_all(collect)) return damaged(files_[file].path, offset);
  }
  const auto sort = []<typename Record>(std::vector<Record>& list) {
    if constexpr (requires { &Record::at; }) {
      if (std::ranges::is_sorted(list, {}, &Record::at)) return;
      std::ranges::stable_sort(list, {}, &Record::at);
    }
  };
  (sort(lists), ...);
  return {};
}

Result<Reader> Reader::open(const std::vector<fs::path>& dirs) {
  Reader reader;
  for (const fs::path& dir : dirs) {
    for (const fs::path& file : TRY(sealed_files(dir))) TRY(reader.add_file(file));
    HostRecords& host = reader.hosts_.emplace_back();
    TRY(reader.decode("", host.lives, host.faults, host.hold_ups, host.usage, host.cells,
                      host.lines, host.punctuality, host.orders));
    reader.blocks_.erase("");
  }
  return reader;
}

Result<RobotRecords> Reader::read(std::string_view robot) const {
  RobotRecords all;
  TRY(decode(robot, all.motors, all.trips, all.frames, all.work, all.answers, all.plans,
             all.commands, all.takeovers));
  std::ranges::copy_if(all.motors, std::back_inserter(all.renewals), &Motor::between_ticks);
  std::erase_if(all.motors, [](const Motor& row) { return row.between_ticks; });
  return all;
}

Result<> Reader::add_file(const fs::path& path) {
  const io::Descriptor file(path, O_RDONLY);
  if (!file.is_open()) return io::cannot("read", path);
  const auto size = static_cast<std::size_t>(::lseek(file.number(), 0, SEEK_END));
  if (size == 0) return {};
  const char* bytes = files_.emplace_back(File{path, file.map(size, PROT_READ)}).bytes.get();
  if (bytes == nullptr) return io::cannot("read", path);

  for (std::size_t offset = 0; size - offset >= sizeof(BlockHeader);) {
    const BlockHeader header = header_at(bytes + offset);
    if (checksum(header) != header.header_checksum) return damaged(path, offset);
    const std::size_t end = offset + sizeof header + header.name_bytes + header.record_bytes;
    if (end > size) break;
    const std::string_view robot(bytes + offset + sizeof header, header.name_bytes);
    // Checked now, because a damaged name would hide the block from its robot.
    if (checksum({robot.data(), robot.size() + header.record_bytes}) != header.body_checksum) {
      return damaged(path, offset);
    }
    blocks_[std::string(robot)].push_back({files_.size() - 1, offset});
    offset = end;
  }
  return {};
}

}  // namespace leash::records
