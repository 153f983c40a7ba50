// The archive: takes robots' segments into one folder for each robot.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "archive/bucket/bucket.h"
#include "config/document.h"
#include "io/loop.h"
#include "io/warnings.h"
#include "keys/region.h"

namespace leash::archive {

struct ServiceConfig {
  std::string listen = "[::]:7310";
  std::filesystem::path folder;
  bool is_pretend = false;  // Then the folder may be in memory (journal/pretend-hardware.md).
  std::filesystem::path keyring_file;
  io::Keyring keyring;
  std::vector<std::string> relays;
  // More than a robot sends at its default rate, and a bound on what a stolen key can.
  std::uint64_t bytes_per_robot_day = 8'000'000'000;
  std::size_t most_sessions = 8000;  // Or as many as there are descriptors for.
  io::Region region;  // In place of `keyring` and `relays`, if the file is a folder of keyrings.
  // With one, the record outlasts the archive's disk. It is off by default because it needs an
  // object store. Name one if records must be kept for longer than robots keep them
  // (journal/archive-bucket.md).
  std::shared_ptr<Bucket> bucket;
  BucketLimits bucket_limits;
};

// Also reads the keyring.
ServiceConfig read_service_config(config::Table root);
// From the same file, but it needs no other key and reads no keyring.
std::shared_ptr<Bucket> read_only_bucket(config::Table root);

// It belongs to its loop's thread, and the loop must not run again once it is gone.
class Service {
 public:
  // Each request needs its consent, as well as the keyring's. See voucher.h.
  using Vouch = std::function<Result<>(const io::Claim&)>;

  Service(io::Loop& loop, ServiceConfig config, Vouch vouch, io::Warn warn);
  ~Service();

  // Takes the folder and listens. Returns the port.
  Result<std::uint16_t> start();
  // A robot that it refuses is cut off at its next request.
  void set_keyring(io::Keyring keyring);
  void set_region(io::Region region);

 private:
  class Sessions;
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace leash::archive
