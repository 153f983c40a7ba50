// All that a robot's process does on its log thread, on a real board and in the simulator.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "io/disk/disk.h"
#include "log/writer.h"

namespace leash::host {

class LogLoop {
 public:
  struct Outcome {
    Result<> durable;
    std::uint64_t bytes_written = 0;
    std::uint64_t bytes_free = 0;
  };

  explicit LogLoop(io::Disk& disk, const std::string& kernel_boot = {})
      : disk_(disk), writer_(disk, kernel_boot) {
    measure_space();
  }

  // Waits for the disk. `answer` is called with the Outcome as soon as that is known.
  template <typename Answer>
  void append(log::Batch batch, const Answer& answer) {
    Result<> durable = writer_.append(std::move(batch));
    answer(Outcome{std::move(durable), writer_.bytes_written(), bytes_free_});
    // Only now, since a plan was waiting for that answer.
    measure_space();
  }

  // Others may fill the disk while the robot writes nothing.
  Outcome look() {
    measure_space();
    return {{}, writer_.bytes_written(), bytes_free_};
  }

 private:
  // A folder that was moved cannot be measured. If the disk has failed, the next write says so.
  void measure_space() { bytes_free_ = disk_.free_bytes().value_or(bytes_free_); }

  io::Disk& disk_;
  log::Writer writer_;
  std::uint64_t bytes_free_ = 0;
};

}  // namespace leash::host
