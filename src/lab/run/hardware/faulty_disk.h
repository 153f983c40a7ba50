// A robot's real disk behind its sync_ms and the faults `disk_stall`, `disk_full` and `power_loss`.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/random.h"
#include "io/disk/disk.h"
#include "lab/run/hardware/clocks.h"

namespace leash::lab {

// How much of each open file is synced. It lives in shared memory, to be read after a kill.
struct UnsyncedFiles {
  struct File {
    std::atomic<bool> taken = false;
    std::atomic<bool> exists = false;
    std::array<char, 256> name{};
    std::atomic<std::uint64_t> synced_bytes = 0;
  };
  std::array<File, 4> files;

  // For a process that is dead. Loses or tears what it had not synced in `folder`.
  Result<> lose_power(const std::filesystem::path& folder, Random& random) const;
  void forget();
};

// `scenario` and `unsynced` must outlive it.
std::unique_ptr<io::Disk> make_faulty(std::unique_ptr<io::Disk> disk, const Scenario& scenario,
                                      NodeIndex robot, RunClock clock, UnsyncedFiles& unsynced);

}  // namespace leash::lab
