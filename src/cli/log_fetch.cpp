// `leash log fetch`.
#include <iostream>

#include "archive/bucket/fetch.h"
#include "archive/service.h"
#include "cli/log_folders.h"
#include "host/common_config.h"
#include "io/clock.h"
#include "log/inspect/wall_time.h"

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
  if (std::error_code unseen; exists(flags.folder, unseen) && !is_empty(flags.folder, unseen))
    return fail("{} is not empty; name a new folder", flags.folder.string());

  Outcome outcome;
  std::set<std::string> seen;
  bool found_any = false;
  const auto fetch = [&](const archive::BucketLog& log) {
    found_any = true;
    if (!seen.insert(log.folder).second) return;
    const auto files = archive::fetch_log(*bucket, log, window, flags.folder / log.folder);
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
  for (std::string robot : flags.robots.empty() ? std::vector<std::string>{""} : flags.robots) {
    if (robot.starts_with('/') || ("/" + robot).find("/.") != std::string::npos)
      return fail("{:?} is not like ROBOT, SITE or SITE/ROBOT", robot);
    if (!robot.empty() && !robot.ends_with('/')) robot += '/';
    found_any = false;
    if (const Result<> found = archive::find_logs(*bucket, robot, fetch); !found)
      return fail("the bucket at {}: {}", bucket->url(), found.error().message);
    if (!found_any) outcome.add(Error{fmt::format("no log is at {}{}", bucket->url(), robot)});
  }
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
  command.add_option("ROBOT", flags->robots, "ROBOT, SITE or SITE/ROBOT. By default, all");
  command.add_option("--from", flags->from, "Leave out what came before. With no date, today");
  command.add_option("--to", flags->to, "Leave out what came after");
}

}  // namespace leash::cli
