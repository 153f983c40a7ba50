// Writes days of one robot's log, by the real pilot and writer in virtual time, to size and time
// what reads it:  log_day FOLDER HOURS EXPIRE_AFTER_MS TICKS_BETWEEN_PLANS [BOOT MODEL]
#include <filesystem>
#include <fstream>

#include "log/rig/drive.h"
#include "rig/disk/memory_disk.h"

int main(int argc, char** argv) try {
  using namespace leash;
  if (argc != 5 && argc != 7)
    throw std::invalid_argument(
        "give FOLDER HOURS EXPIRE_AFTER_MS TICKS_BETWEEN_PLANS [BOOT MODEL]");
  const std::filesystem::path folder = argv[1];
  std::filesystem::create_directories(folder);

  // In memory, since a day has up to two million syncs.
  io::MemoryDisk disk;
  log::rig::DriveOptions options{.expire_after = std::chrono::milliseconds(std::stoi(argv[3]))};
  if (argc == 7) {
    options.boot = std::stoull(argv[5]);
    options.model_version = argv[6];
  }
  log::rig::Drive drive(disk, options);
  drive.witnessed = false;
  drive.plan_every = std::stoi(argv[4]);
  if (drive.plan_every == 0) drive.instruct("");
  drive.run(std::chrono::hours(std::stoi(argv[2])));
  drive.shut_down();

  const std::vector<io::FileInfo> files = disk.list().value();
  for (const auto& [name, bytes] : files) {
    std::ofstream(folder / name, std::ios::binary) << disk.read(name, 0, bytes).value();
  }
  fmt::print("{} bytes in {} segments\n", drive.bytes_written(), files.size());
} catch (const std::exception& error) {
  std::fprintf(stderr, "log_day: %s\n", error.what());
  return 2;
}
