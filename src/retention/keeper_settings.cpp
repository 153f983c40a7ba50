#include "io/address.h"
#include "log/images.h"
#include "retention/keeper.h"

namespace leash::retention {

KeeperSettings read_keeper_settings(config::Table log) {
  KeeperSettings settings;
  settings.archive = log.text("archive");
  if (const auto split = io::split_address(settings.archive); !split && log.has("archive")) {
    log.refuse("archive", split.error().message);
  }
  settings.keep = std::chrono::days(log.integer("keep_days", 0, {1, 36'500}));
  // No default is right: one would lose records, and the other fill the disk and halt the robot.
  if (!log.has("archive")) {
    log.require("keep_days", R"(30, or archive = "10.0.0.9:7310" to delete only what is archived)");
  }
  settings.bytes_per_s = 1e3 * log.number("archive_kb_s", settings.bytes_per_s / 1e3, {8, 1e6});
  settings.image_bytes = static_cast<std::uint64_t>(
      1e6 * log.number("images_mb", static_cast<double>(settings.image_bytes) / 1e6, {0, 1e5}));
  if (settings.image_bytes != 0 && settings.image_bytes < log::kMinRingBytes) {
    log.refuse("images_mb",
               fmt::format("must be 0 or at least {}", log::kMinRingBytes / 1'000'000));
  }
  return settings;
}

std::string describe(const KeeperSettings& settings) {
  const std::string aged = fmt::format("after {} days of running", settings.keep.count());
  const std::string archived =
      fmt::format("once the archive at {} has confirmed them", settings.archive);
  return fmt::format("deletes records {}, and keeps {} MB of images",
                     settings.archive.empty() ? aged
                     : settings.keep == 0s    ? archived
                                              : aged + " and only " + archived,
                     settings.image_bytes / 1'000'000);
}

}  // namespace leash::retention
