#include "lab/records/writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <deque>
#include <unordered_map>

#include "lab/records/block.h"
#include "lab/records/codec.h"
#include "lab/records/folder.h"

namespace leash::records {

class Writer::File {
 public:
  File(std::filesystem::path path, int descriptor, Delivery delivery)
      : path_(std::move(path)), descriptor_(descriptor), delivery_(delivery) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    static_cast<void>(flush());
    ::close(descriptor_);
  }

  template <typename Record>
  void write(std::string_view robot, const Record& record) {
    if (delivery_ == Delivery::kAtOnce) {
      Encoder encoder;
      encoder.add(record);
      write_block(robot, encoder);
      return;
    }
    Encoder& encoder = encoder_for(robot);
    encoder.add(record);
    if (encoder.bytes().size() >= kBlockBytes) write_block(robot, encoder);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

  Result<> flush() {
    for (auto& [robot, encoder] : buffers_) {
      if (!encoder.bytes().empty()) write_block(robot, encoder);
    }
    if (failure_ != 0) return fail("cannot write {}: {}", path_.string(), std::strerror(failure_));
    return {};
  }

 private:
  static constexpr std::size_t kBlockBytes = 3500;

  Encoder& encoder_for(std::string_view robot) {
    if (const auto found = by_robot_.find(robot); found != by_robot_.end()) return *found->second;
    auto& [name, encoder] = buffers_.emplace_back(robot, Encoder());
    by_robot_[name] = &encoder;
    return encoder;
  }

  void write_block(std::string_view robot, Encoder& encoder) {
    std::string block(sizeof(BlockHeader), 0);
    block.append(robot).append(encoder.bytes());
    BlockHeader header{.name_bytes = static_cast<std::uint32_t>(robot.size()),
                       .record_bytes = static_cast<std::uint32_t>(encoder.bytes().size()),
                       .body_checksum = checksum(std::string_view(block).substr(sizeof header))};
    header.header_checksum = checksum(header);
    std::memcpy(block.data(), &header, sizeof header);
    encoder.clear();
    if (failure_ != 0) return;
    const ssize_t written = ::write(descriptor_, block.data(), block.size());
    if (written != std::ssize(block)) failure_ = written < 0 ? errno : ENOSPC;
  }

  std::filesystem::path path_;
  int descriptor_;
  Delivery delivery_;
  std::atomic<int> failure_ = 0;
  std::deque<std::pair<std::string, Encoder>> buffers_;  // In an order that repeats.
  std::unordered_map<std::string_view, Encoder*> by_robot_;
};

Result<Writer> Writer::open(const std::filesystem::path& dir, std::string_view name,
                            Delivery delivery) {
  for (int number = 0;; ++number) {
    auto path = records_folder(dir) / fmt::format("{}.{}.rec", name, number);
    const int descriptor =
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0666);
    if (descriptor >= 0) return Writer(std::make_unique<File>(path, descriptor, delivery));
    if (errno != EEXIST) return fail("cannot create {}: {}", path.string(), std::strerror(errno));
  }
}

Writer::Writer(std::unique_ptr<File> file) : file_(std::move(file)) {}
Writer::Writer(Writer&&) noexcept = default;
Writer& Writer::operator=(Writer&&) noexcept = default;
Writer::~Writer() = default;

void Writer::write(std::string_view robot, const Motor& record) { file_->write(robot, record); }
void Writer::write(std::string_view robot, const Trip& record) { file_->write(robot, record); }
void Writer::write(std::string_view robot, const Frame& record) { file_->write(robot, record); }
void Writer::write(std::string_view robot, const Work& record) { file_->write(robot, record); }
void Writer::write(std::string_view robot, const Answer& record) { file_->write(robot, record); }
void Writer::write(std::string_view robot, const Plan& record) { file_->write(robot, record); }
void Writer::write(const Life& record) { file_->write("", record); }
void Writer::write(const Fault& record) { file_->write("", record); }
void Writer::write(const HoldUp& record) { file_->write("", record); }
void Writer::write(const Usage& record) { file_->write("", record); }

const std::filesystem::path& Writer::path() const { return file_->path(); }

Result<> Writer::close() { return file_->flush(); }

}  // namespace leash::records
