#include "lab/records/writer.h"

#include <unistd.h>

#include <cstring>

#include "lab/records/folder.h"

namespace leash::records {

Result<Writer> Writer::open(const std::filesystem::path& dir, std::string_view name,
                            Buffering buffering) {
  Writer writer;
  writer.buffering_ = buffering;
  for (int number = 0;; ++number) {
    writer.path_ = records_folder(dir) / fmt::format("{}.{}.rec", name, number);
    writer.file_ = {writer.path_, O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0666};
    if (writer.file_.is_open()) return writer;
    if (errno != EEXIST) return io::cannot("create", writer.path_);
  }
}

Result<> Writer::flush() {
  for (auto& [robot, encoder] : buffers_) {
    if (!encoder.bytes().empty()) write_block(robot, encoder);
  }
  if (*failure_ == 0) return {};
  return io::cannot("write", path_, {*failure_, std::generic_category()});
}

Encoder& Writer::encoder_for(std::string_view robot) {
  if (const auto found = by_robot_.find(robot); found != by_robot_.end()) return *found->second;
  auto& [name, encoder] = buffers_.emplace_back(robot, Encoder());
  by_robot_[name] = &encoder;
  return encoder;
}

void Writer::write_block(std::string_view robot, Encoder& encoder) {
  std::string block(sizeof(BlockHeader), 0);
  block.append(robot).append(encoder.bytes());
  BlockHeader header{.name_bytes = static_cast<std::uint32_t>(robot.size()),
                     .record_bytes = static_cast<std::uint32_t>(encoder.bytes().size()),
                     .body_checksum = checksum(std::string_view(block).substr(sizeof header))};
  header.header_checksum = checksum(header);
  std::memcpy(block.data(), &header, sizeof header);
  encoder.clear();
  if (*failure_ != 0) return;
  const ssize_t written = ::write(file_.number(), block.data(), block.size());
  if (written != std::ssize(block)) *failure_ = written < 0 ? errno : ENOSPC;
}

}  // namespace leash::records
