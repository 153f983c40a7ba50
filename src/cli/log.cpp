#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "cli/command.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/copy.h"
#include "log/images.h"
#include "log/inspect/inspect.h"
#include "log/inspect/moment.h"
#include "log/inspect/wall_time.h"
#include "log/manifest.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

struct LogFlags {
  std::vector<fs::path> folders;  // For `verify`.
  fs::path folder;
  std::string time;
  std::string from;
  std::string to;
  fs::path copy;
  fs::path image;
  fs::path csv;
  fs::path mcap;
  fs::path stops;
};

Exit exit_after(const log::Findings& findings) {
  if (!findings.damage.empty()) return Exit::kBrokenPromise;
  return findings.unknown.empty() ? Exit::kWell : Exit::kNotKnown;
}

// What is not known counts for less than what is lost.
Exit worse(Exit one, Exit other) {
  const auto rank = [](Exit exit) {
    return std::pair(exit != Exit::kWell && exit != Exit::kNotKnown, exit);
  };
  return std::ranges::max(one, other, {}, rank);
}

Result<std::unique_ptr<io::Disk>> open_log(const fs::path& folder) {
  std::unique_ptr<io::Disk> disk = TRY(io::open_disk(folder));
  if (!TRY(log::list_segments(*disk)).empty()) return disk;
  return fail(
      "{} holds no .leashlog file; name a robot's [log] folder, or its folder in an archive",
      folder.string());
}

Result<log::Window> read_window(io::Disk& disk, const LogFlags& arguments) {
  log::Window window;
  if (arguments.from.empty() && arguments.to.empty()) return window;
  const WallTime last_day = end_of(TRY(log::index_boots(disk)));
  if (!arguments.from.empty()) window.from = TRY(log::parse_time(arguments.from, last_day));
  if (!arguments.to.empty()) window.to = TRY(log::parse_time(arguments.to, last_day));
  if (window.from <= window.to) return window;
  return fail("--from {} is after --to {}", log::local_text(window.from),
              log::local_text(window.to));
}

Result<std::ofstream> create(const fs::path& path) {
  if (log::parse_segment({path.filename()})) return fail("will not write over {}", path.string());
  if (std::ofstream file(path, std::ios::binary); file) return file;
  return fail("cannot write {}: {}", path.string(), std::strerror(errno));
}

Result<> flush(std::ostream& out, const fs::path& name) {
  if (out.flush()) return {};
  out.clear();
  out.put('\n').flush();  // errno may have changed since the failure, and this sets it again.
  return fail("cannot write {}: {}", name.string(), std::strerror(errno));
}

Result<> save(const fs::path& path, const std::string& bytes) {
  std::ofstream file = TRY(create(path));
  return flush(file << bytes, path);
}

// A window with no end asks only for what there is, so this changes no exit status.
Result<> tell_what_lacks(io::Disk& disk, log::Window window, std::ostream& out) {
  if (window.to != WallTime::max()) return {};
  const std::vector<log::BootIndex> boots = TRY(log::index_boots(disk));
  if (!boots.empty() && boots.back().segments.back().sequel == log::Sequel::kElsewhere) {
    out << fmt::format("Note: anything after {} has not reached this archive\n",
                       log::local_text(boots.back().ends()));
  }
  return {};
}

Result<Exit> show(io::Disk& disk, const LogFlags& arguments) {
  const log::Window window = TRY(read_window(disk, arguments));
  const log::Findings findings = TRY(log::show(disk, window, std::cout));
  return tell_what_lacks(disk, window, std::cout).map([&] { return exit_after(findings); });
}

Result<Exit> follow(io::Disk& disk, const LogFlags& /*arguments*/) {
  const auto wait = [] {
    std::this_thread::sleep_for(200ms);
    return true;
  };
  return log::follow(disk, wait, std::cout).map(exit_after);
}

// What else `ARCHIVE/*` names: the notes on its keyring, and the file system's own folder.
// Robots' own logs may have their restraints beside them.
bool is_beside_logs(const fs::path& path) {
  std::error_code unknown;
  const fs::path name = (path / "").parent_path().filename();
  return name == "lost+found" || name.extension() == ".restraints" ||
         (fs::is_regular_file(path, unknown) && !log::parse_segment({path.filename()}));
}

bool awaits_first_segment(const fs::path& folder) {
  const auto files = io::open_disk(folder).and_then([](const auto& disk) { return disk->list(); });
  return files && std::ranges::all_of(*files, [](const io::FileInfo& file) {
           return file.name == log::kIncomingName || file.name.ends_with(log::kSentExtension);
         });
}

// An archive's folder that lists segments, and has none.
bool has_lost_all(const fs::path& folder) {
  const auto disk = io::open_disk(folder);
  return disk && (*disk)->size_of(log::kManifestName).value_or(std::nullopt) &&
         log::list_segments(**disk).map(&std::vector<log::Segment>::empty).value_or(false);
}

Result<Exit> verify(const LogFlags& arguments) {
  Exit worst = Exit::kWell;
  const bool names_logs = !std::ranges::all_of(arguments.folders, is_beside_logs);
  for (const fs::path& folder : arguments.folders) {
    if (names_logs && is_beside_logs(folder)) {
      std::cout << folder.string() << " is no log, and was passed over\n";
      continue;
    }
    if (awaits_first_segment(folder)) {
      std::cout << folder.string() << " is empty, and was passed over\n";
      continue;
    }
    if (has_lost_all(folder)) {
      std::cout << folder.string()
                << " has none of its segments left; if that was meant, delete the folder\n";
      worst = worse(worst, Exit::kBrokenPromise);
      continue;
    }
    const Result<log::Findings> findings =
        open_log(folder).and_then([](const auto& disk) { return log::verify(*disk, std::cout); });
    if (findings) {
      std::cout << folder.string()
                << (findings->empty()          ? " is intact\n"
                    : findings->damage.empty() ? " may lack records: that is NOT KNOWN\n"
                                               : " is DAMAGED or lacks records\n");
    } else {
      std::cerr << "leash: " << findings.error().message << '\n';
    }
    worst = worse(worst, findings.map(exit_after).value_or(Exit::kBadInput));
  }
  TRY(flush(std::cout, "the output"));
  return worst;
}

Result<> save_image(io::Disk& disk, const std::vector<log::Moment>& moments, const fs::path& path) {
  if (moments.size() != 1) return fail("there is no single frame for that time");
  const log::Moment& moment = moments.front();
  if (!moment.plan) return fail("the log has no plan from before that time, so no image");
  const std::optional<log::Image> image =
      TRY(log::ImageIndex::make(disk))
          .find(BootId{moment.boot.id()}, FrameNumber{moment.plan->frame()});
  if (!image) {
    return fail(
        "that frame is not in the ring, which keeps the latest on the robot, and only some of "
        "those under `images_gb_a_day`");
  }
  TRY(save(path, image->jpeg()));
  const auto save_beside = [&](const std::string& name, const std::string& jpeg) -> Result<> {
    if (jpeg.empty() || name.find('/') != std::string::npos) return {};
    const fs::path other = fs::path(path).replace_filename(
        fmt::format("{}-{}{}", path.stem().string(), name, path.extension().string()));
    return save(other, jpeg).map([&] { std::cout << "Also wrote " << other.string() << '\n'; });
  };
  for (const auto& view : image->views()) TRY(save_beside("view-" + view.camera(), view.jpeg()));
  if (image->goal_digest() != 0 && image->goal().empty()) {
    std::cout << "Its goal image is not in the ring\n";
  }
  return save_beside("goal", image->goal());
}

Result<Exit> at(io::Disk& disk, const LogFlags& arguments) {
  const WallTime now = io::system_clock().wall();
  const std::vector<log::BootIndex> boots = TRY(log::index_boots(disk));
  const WallTime time = TRY(log::parse_time(arguments.time, end_of(boots)));
  std::vector<log::Moment> moments = TRY(log::find_moments(disk, boots, time, now));

  // A boot's last ticks may never have run, so they show nothing about the clock.
  const auto logged = std::ranges::count(moments, log::When(), &log::Moment::last_record);
  const bool confirmed = std::ranges::any_of(moments, &log::Moment::confirmed);
  log::Flaws flaws = confirmed ? log::Flaws() : log::find_flaws(disk, boots, time);
  if (moments.empty()) std::cout << log::explain_absence(boots, time) << log::explain(flaws);
  if (moments.size() > 1) {
    std::cout << (logged > 1
                      ? "The robot's clock showed that time more than once.\n"
                      : "More than one boot may have run when the clock showed that time.\n");
  }
  Exit exit = moments.empty() ? worse(Exit::kNotKnown, exit_after(flaws)) : Exit::kWell;
  for (log::Moment& moment : moments) {
    if (!moment.confirmed) moment.flaws.add(std::exchange(flaws, {}));
    std::cout << log::explain(moment);
    exit = worse(exit, exit_after(moment.flaws));
  }
  if (logged == 1)
    std::erase_if(moments, [](const auto& one) { return one.last_record.has_value(); });
  if (!arguments.image.empty()) TRY(save_image(disk, moments, arguments.image));
  return exit;
}

Result<Exit> export_log(io::Disk& disk, const LogFlags& arguments) {
  if (arguments.csv.empty() && arguments.mcap.empty() && arguments.stops.empty())
    return fail("give --csv FILE or --mcap FILE, or --stops FILE");
  const log::Window window = TRY(read_window(disk, arguments));
  log::Findings findings;
  for (const auto& [path, write] : {std::pair(arguments.csv, &log::export_csv),
                                    {arguments.mcap, &log::export_mcap},
                                    {arguments.stops, &log::export_stops}}) {
    if (path.empty()) continue;
    std::ofstream file = TRY(create(path));
    findings = TRY(write(disk, window, file));
    TRY(flush(file, path));
  }
  for (const std::string& what : findings.damage) std::cerr << what << '\n';
  for (const std::string& what : findings.unknown) std::cerr << what << '\n';
  TRY(tell_what_lacks(disk, window, std::cerr));
  return exit_after(findings);
}

Result<Exit> copy(io::Disk& disk, const LogFlags& arguments) {
  if (std::error_code error;
      fs::exists(arguments.copy, error) && !fs::is_empty(arguments.copy, error)) {
    return fail("{} is not empty; name a new folder", arguments.copy.string());
  }
  const std::unique_ptr<io::Disk> to = TRY(io::make_disk(arguments.copy));
  return log::copy_log(disk, *to).map([] { return Exit::kWell; });
}

}  // namespace

void add_log(CLI::App& app) {
  const auto arguments = std::make_shared<LogFlags>();
  CLI::App& family =
      *app.add_subcommand("log", "Read a robot's log, on the robot or in an archive");
  family.require_subcommand(1);
  const auto example = [&](std::string_view verb, std::string_view rest) {
    return fmt::format("{} log {} /var/lib/leash-robot{}", app.get_name(), verb, rest);
  };
  family.footer(
      "Exit status: 0 recorded, 1 lost or damaged, 2 bad input, 3 not known.\n\nExample:\n  " +
      example("at", " 14:03:07"));

  const auto add = [&](const std::string& verb, const std::string& summary, std::string_view rest,
                       auto action) -> CLI::App& {
    CLI::App& command =
        add_command(family, verb, summary, example(verb, rest), [=]() -> Result<Exit> {
          const std::unique_ptr<io::Disk> disk = TRY(open_log(arguments->folder));
          const Exit exit = TRY(action(*disk, *arguments));
          return flush(std::cout, "the output").map([=] { return exit; });
        });
    command.add_option("FOLDER", arguments->folder, "The log's folder")->required();
    return command;
  };
  const auto add_window = [&](CLI::App& command) {
    command.add_option("--from", arguments->from, "Leave out what came before this time");
    command.add_option("--to", arguments->to, "Leave out what came after this time");
  };

  CLI::App& at_command =
      add("at", "Tell what the robot was doing at a time, and why it stopped", " 14:03:07", at);
  at_command
      .add_option("TIME", arguments->time,
                  "Local, unless a zone follows. With no date, on the log's last day")
      ->required();
  at_command.add_option("--image", arguments->image, "Write the frame's JPEG to this file");

  add_window(add("show", "Print the records", " --from 14:03 --to 14:04", show));
  add("follow", "Print records as the robot writes them", "", follow);
  add("copy", "Copy the log and its images, even while the robot drives", " incident-12", copy)
      .add_option("TO", arguments->copy, "A new folder")
      ->required();
  add_command(family, "verify", "Check that nothing is damaged or missing. Exits with 1 if it is",
              example("verify", ""), [arguments] { return verify(*arguments); })
      .add_option("FOLDER", arguments->folders, "The folders of one or more logs")
      ->required();

  CLI::App& export_command = add("export", "Write each tick's command to CSV, or MCAP for Foxglove",
                                 " --from 14:00 --to 14:10 --mcap stop.mcap", export_log);
  add_window(export_command);
  export_command.add_option("--csv", arguments->csv, "The CSV file to write");
  export_command.add_option("--mcap", arguments->mcap, "The MCAP file to write");
  export_command.add_option("--stops", arguments->stops,
                            "A CSV file to write, of the stops that odometry timed");
}

}  // namespace leash::cli
