// Appends records to a new file in a run's folder.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <list>
#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>

#include "io/disk/descriptor.h"
#include "lab/records/codec.h"

namespace leash::records {

enum class Buffering : std::uint8_t {
  kNone,     // Each record is in the kernel when write() returns. Any thread may write.
  kByRobot,  // Far smaller and faster, and whole only after flush(). One thread writes.
};

class Writer {
 public:
  // `name` is the writing process's, such as "physics" or "pool:12". It may be used again.
  static Result<Writer> open(const std::filesystem::path& dir, std::string_view name,
                             Buffering buffering);

  // For the kinds in RobotRecords.
  void write(std::string_view robot, const auto& record) {
    write_all(robot, std::span(&record, 1));
  }
  void write_all(std::string_view robot, const auto& records) {
    if (records.empty()) return;
    std::optional<Encoder> unbuffered;
    Encoder& encoder = buffering_ == Buffering::kNone ? unbuffered.emplace() : encoder_for(robot);
    for (const auto& record : records) {
      encoder.add(record);
      if (unbuffered || encoder.bytes().size() >= kBlockBytes) write_block(robot, encoder);
    }
  }
  // For those in HostRecords.
  void write(const auto& record) { write("", record); }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

  // Writes what is buffered, and returns the first failure of any write.
  Result<> flush();

 private:
  static constexpr std::size_t kBlockBytes = 3500;

  Encoder& encoder_for(std::string_view robot);
  void write_block(std::string_view robot, Encoder& encoder);

  std::filesystem::path path_;
  io::Descriptor file_;
  Buffering buffering_ = Buffering::kNone;
  std::unique_ptr<std::atomic<int>> failure_ = std::make_unique<std::atomic<int>>();
  std::list<std::pair<std::string, Encoder>> buffers_;  // In an order that repeats.
  std::unordered_map<std::string_view, Encoder*> by_robot_;
};

}  // namespace leash::records
