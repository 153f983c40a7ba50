#include "lab/run/hardware/faulty_disk.h"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <utility>

#include "lab/world/power_cut.h"

namespace leash::lab {
namespace {

struct Afflictions {
  const Scenario& scenario;
  NodeIndex robot;
  RunClock clock;

  void wait_out_stall() const {
    while (suffers(scenario, robot, FaultKind::kDiskStall, clock.now())) {
      clock.sleep_until(clock.now() + 5ms);
    }
  }

  [[nodiscard]] bool full() const {
    return suffers(scenario, robot, FaultKind::kDiskFull, clock.now());
  }

  [[nodiscard]] Result<> admit_write() const {
    wait_out_stall();
    if (full()) return fail("no space left on the disk");
    return {};
  }
};

class FaultyFile final : public io::File {
 public:
  FaultyFile(std::unique_ptr<io::File> file, Afflictions afflictions, UnsyncedFiles::File& note)
      : file_(std::move(file)), afflictions_(afflictions), note_(note) {}
  ~FaultyFile() override {
    note_.exists = false;
    note_.taken = false;
  }

  Result<> append(std::string_view bytes) override {
    return afflictions_.admit_write().and_then([&] { return file_->append(bytes); }).map([&] {
      bytes_ += bytes.size();
    });
  }

  Result<> sync() override {
    const Duration delay = afflictions_.scenario.robot_group(afflictions_.robot).sync_delay;
    if (delay > 0us) afflictions_.clock.sleep_until(afflictions_.clock.now() + delay);
    return afflictions_.admit_write().and_then([&] { return file_->sync(); }).map([&] {
      note_.synced_bytes = bytes_;
    });
  }

  void reserve(std::uint64_t bytes) override { file_->reserve(bytes); }

 private:
  std::unique_ptr<io::File> file_;
  Afflictions afflictions_;
  UnsyncedFiles::File& note_;
  std::uint64_t bytes_ = 0;
};

class FaultyDisk final : public io::Disk {
 public:
  FaultyDisk(std::unique_ptr<io::Disk> disk, Afflictions afflictions, UnsyncedFiles& unsynced)
      : disk_(std::move(disk)), afflictions_(afflictions), unsynced_(unsynced) {}

  Result<std::unique_ptr<io::File>> create(const std::string& name) override {
    auto file = afflictions_.admit_write().and_then([&] { return disk_->create(name); });
    if (!file) return file;
    for (UnsyncedFiles::File& note : unsynced_.files) {
      if (note.taken.exchange(true)) continue;
      note.name[name.copy(note.name.data(), note.name.size() - 1)] = 0;
      note.synced_bytes = 0;
      note.exists = true;
      return std::make_unique<FaultyFile>(std::move(*file), afflictions_, note);
    }
    return fail("the lab's disk keeps at most {} files open", unsynced_.files.size());
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    return afflictions_.admit_write().and_then([&] { return disk_->rename(from, to); });
  }

  Result<> remove(const std::string& name) override {
    afflictions_.wait_out_stall();
    return disk_->remove(name);
  }

  Result<> settle(const std::string& name) override {
    afflictions_.wait_out_stall();
    return disk_->settle(name);
  }

  Result<std::vector<io::FileInfo>> list() override { return disk_->list(); }

  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override {
    return disk_->read(name, offset, bytes);
  }

  Result<std::uint64_t> free_bytes() override {
    return afflictions_.full() ? 0 : disk_->free_bytes();
  }

 private:
  std::unique_ptr<io::Disk> disk_;
  Afflictions afflictions_;
  UnsyncedFiles& unsynced_;
};

}  // namespace

Result<> UnsyncedFiles::lose_power(const std::filesystem::path& folder, Random& random) const {
  for (const File& file : files) {
    const std::filesystem::path path = folder / file.name.data();
    if (!file.exists || !std::filesystem::exists(path)) continue;
    std::ifstream before(path, std::ios::binary);
    before.seekg(static_cast<std::streamoff>(file.synced_bytes));
    std::string unsynced(std::istreambuf_iterator<char>(before), {});
    unsynced.erase(unsynced.find_last_not_of('\0') + 1);  // Space that was only reserved.
    std::error_code error;
    std::filesystem::resize_file(path, file.synced_bytes, error);
    std::ofstream after(path, std::ios::binary | std::ios::app);
    after << tear(unsynced, random) << std::flush;
    if (error || !after) return fail("cannot tear the end of {}", path.string());
  }
  return {};
}

void UnsyncedFiles::forget() {
  for (File& file : files) file.taken = file.exists = false;
}

std::unique_ptr<io::Disk> make_faulty(std::unique_ptr<io::Disk> disk, const Scenario& scenario,
                                      NodeIndex robot, RunClock clock, UnsyncedFiles& unsynced) {
  return std::make_unique<FaultyDisk>(std::move(disk), Afflictions{scenario, robot, clock},
                                      unsynced);
}

}  // namespace leash::lab
