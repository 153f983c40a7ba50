// A robot's disk in the simulator. What a power cut could still take stays in memory; the rest
// spills into a real folder, so a long run needs no more memory than a short one.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/random.h"
#include "io/disk/disk.h"

namespace leash::sim {

// It must outlive its files.
class SpillingDisk final : public io::Disk {
 public:
  explicit SpillingDisk(std::filesystem::path folder) : folder_(std::move(folder)) {}

  Result<std::unique_ptr<io::File>> create(const std::string& name) override;
  Result<> rename(const std::string&, const std::string&) override { return fail(kOnlyWrites); }
  Result<> remove(const std::string& name) override;
  Result<std::vector<io::FileInfo>> list() override;
  Result<std::string> read(const std::string&, std::uint64_t, std::size_t) override {
    return fail(kOnlyWrites);
  }
  Result<std::uint64_t> free_bytes() override { return std::uint64_t{1} << 34; }

  // Lets so many more creates, appends and syncs succeed. Absent: all of them.
  void fail_after(std::optional<int> calls) { calls_left_ = calls; }
  // Tears what is unsynced in each file.
  void lose_power(Random& random);
  // Spills everything. An Error is the real folder's, from now or earlier.
  Result<> close();

 private:
  static constexpr std::string_view kOnlyWrites = "a simulated robot only writes its log";

  struct Content {
    std::uint64_t spilled = 0;
    std::string tail;
    std::size_t synced = 0;  // Of the tail.
  };
  class OpenFile;

  Result<> spend_call();
  void spill(const std::string& name, Content& content);

  std::filesystem::path folder_;
  std::map<std::string, Content> files_;
  std::optional<int> calls_left_;
  Result<> spilled_;
};

}  // namespace leash::sim
