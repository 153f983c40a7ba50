// `leash log fetch`.
#include <iostream>
#include <mutex>
#include <set>

#include "archive/bucket/fetch.h"
#include "archive/service.h"
#include "cli/log_folders.h"
#include "host/common_config.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/inspect/wall_time.h"
#include "log/read/manifest.h"

namespace leash::cli {
namespace {

struct FetchFlags {
  std::filesystem::path config;
  std::filesystem::path folder;
  std::vector<std::string> robots;
  std::string from;
  std::string to;
};

Result<Exit> fetch_logs(const FetchFlags& flags) {
  const auto bucket = TRY(host::load_config(flags.config, archive::read_only_bucket));
  log::Window window;
  if (!flags.from.empty())
    window.from = TRY(log::parse_time(flags.from, io::system_clock().wall()));
  if (!flags.to.empty()) window.to = TRY(log::parse_time(flags.to, io::system_clock().wall()));
  if (window.from > window.to) return fail("--from is after --to");
  std::error_code unseen;
  const bool is_new = !exists(flags.folder, unseen);
  if (!is_new && !is_empty(flags.folder, unseen))
    return fail("{} is not empty; name a new folder", flags.folder.string());

  std::set<std::string> robots;
  for (const std::string& robot : flags.robots) {
    if (robot.empty() || robot.starts_with('/') || ("/" + robot).find("/.") != std::string::npos)
      return fail("{:?} is not like ROBOT, SITE or SITE/ROBOT", robot);
    robots.insert(robot.ends_with('/') ? robot : robot + '/');
  }
  if (robots.empty()) robots.emplace();

  // If it ends early, readers must not take the robots that have come for all.
  const std::unique_ptr<io::Disk> disk = TRY(io::make_disk(flags.folder));
  TRY(disk->create(log::kRestoringName));
  std::mutex mutex;
  Outcome outcome;
  std::size_t found = 0;
  const auto fetch = [&](const archive::BucketLog& log) {
    const auto files = archive::fetch_log(*bucket, log, window, flags.folder / log.folder);
    const std::lock_guard lock(mutex);
    ++found;
    if (!files) {
      outcome.add(Error{fmt::format("cannot fetch {}: {}", log.folder, files.error().message)});
    } else if (files->empty()) {
      std::cout << log.folder << " has nothing in the bucket" << describe(window) << '\n';
      outcome.add(Exit::kNotKnown);
    } else {
      std::cout << fmt::format("{} has {} of the bucket's {} files\n",
                               (flags.folder / log.folder).string(), files->size(),
                               log.files.size());
    }
  };
  for (const std::string& robot : robots) {
    const std::string site = robot.substr(0, robot.find('/') + 1);
    if (site != robot && robots.contains(site)) continue;
    found = 0;
    if (const Result<> listed = archive::find_logs(*bucket, robot, fetch); !listed) {
      outcome.add(
          Error{fmt::format("the bucket at {}: {}", bucket->url(), listed.error().message)});
    } else if (found == 0) {
      outcome.add(Error{fmt::format("no log is at {}{}", bucket->url(), robot)});
    }
  }
  const bool has_nothing =
      std::distance(std::filesystem::directory_iterator(flags.folder, unseen), {}) == 1;
  if (has_nothing || outcome.exit() != Exit::kBadInput) TRY(disk->remove(log::kRestoringName));
  if (has_nothing && is_new) remove(flags.folder, unseen);
  return flush(std::cout, "the output").map([&] { return outcome.exit(); });
}

}  // namespace

void add_log_fetch(CLI::App& app) {
  const auto flags = std::make_shared<FetchFlags>();
  CLI::App& command = add_command(
      *app.get_subcommand("log"), "fetch", "Copy robots' logs out of an archive's bucket",
      "leash log fetch archive.toml incident-12 picker-7 --from 14:00 --to 14:10",
      [=] { return fetch_logs(*flags); });
  command.add_option("CONFIG", flags->config, "The archive's config, or just its [bucket] table")
      ->required();
  command.add_option("TO", flags->folder, "A new folder")->required();
  command.add_option(
      "ROBOT", flags->robots,
      "ROBOT, SITE or SITE/ROBOT, as the archive names its folders. By default, all");
  command.add_option("--from", flags->from, "Leave out what came before. With no date, today");
  command.add_option("--to", flags->to, "Leave out what came after");
}

}  // namespace leash::cli
