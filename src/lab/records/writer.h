// Appends records to a new file in a run's folder.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/result.h"
#include "lab/records/records.h"

namespace leash::records {

enum class Delivery : std::uint8_t {
  kAtOnce,    // Each record is in the kernel when write() returns. Any thread may write.
  kBuffered,  // Far smaller and faster, and whole only after close(). One thread writes.
};

class Writer {
 public:
  // `name` is the writing process's, such as "physics" or "pool:12". It may be used again.
  static Result<Writer> open(const std::filesystem::path& dir, std::string_view name,
                             Delivery delivery);
  Writer(Writer&&) noexcept;
  Writer& operator=(Writer&&) noexcept;
  ~Writer();

  void write(std::string_view robot, const Motor& record);
  void write(std::string_view robot, const Trip& record);
  void write(std::string_view robot, const Frame& record);
  void write(std::string_view robot, const Work& record);
  void write(std::string_view robot, const Answer& record);
  void write(std::string_view robot, const Plan& record);
  void write(const Life& record);
  void write(const Fault& record);
  void write(const HoldUp& record);
  void write(const Usage& record);

  [[nodiscard]] const std::filesystem::path& path() const;

  // Writes what is buffered, and returns the first failure of any write. More may follow.
  Result<> close();

 private:
  class File;
  explicit Writer(std::unique_ptr<File> file);

  std::unique_ptr<File> file_;
};

}  // namespace leash::records
