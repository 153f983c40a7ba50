#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "cli/command.h"
#include "cli/log_folders.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/images/images.h"
#include "log/inspect/inspect.h"
#include "log/inspect/moment.h"
#include "log/inspect/rosbag.h"
#include "log/inspect/wall_time.h"
#include "log/read/copy.h"
#include "log/read/manifest.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

struct LogFlags {
  std::vector<fs::path> folders;  // For the verbs that take several.
  fs::path folder;
  std::string time;
  std::string from;
  std::string to;
  fs::path copy;
  fs::path image;
  fs::path csv;
  fs::path mcap;
  fs::path stops;
  fs::path track;
  fs::path rosbag;
  fs::path frames;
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

Result<> save(const fs::path& path, const std::string& bytes) {
  std::ofstream file = TRY(create_output(path));
  return flush(file << bytes, path);
}

// A window with no end asks only for what there is, so this changes no exit status.
Result<> tell_what_lacks(io::Disk& disk, log::Window window, std::ostream& out) {
  if (TRY(log::list_segments(disk)).empty()) out << "Note: no records are here yet, only clips\n";
  if (window.to != WallTime::max()) return {};
  const std::vector<log::BootIndex> boots = TRY(log::index_boots(disk));
  if (!boots.empty() && boots.back().segments.back().sequel == log::Sequel::kElsewhere) {
    out << fmt::format("Note: anything after {} has not reached this archive\n",
                       log::local_text(boots.back().ends()));
  }
  return {};
}

Result<Exit> show(io::Disk& disk, const LogFlags& arguments) {
  const log::Window window = TRY(read_window({&arguments.folder, 1}, arguments.from, arguments.to));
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

// An archive's folder that lists segments, and has none.
bool has_lost_all(const fs::path& folder) {
  const auto disk = io::open_disk(folder);
  return disk && (*disk)->size_of(log::kManifestName).value_or(std::nullopt) &&
         log::list_segments(**disk).map(&std::vector<log::Segment>::empty).value_or(false);
}

Result<Exit> verify(const LogFlags& arguments) {
  Exit worst = Exit::kWell;
  // Nothing is passed over unless something is read.
  const bool names_logs = !std::ranges::all_of(arguments.folders, is_passed_over);
  for (const fs::path& folder : arguments.folders) {
    if (names_logs && is_beside_logs(folder)) {
      std::cout << folder.string() << " is no log, and was passed over\n";
      continue;
    }
    if (awaits_first_segment(folder)) {
      if (!names_logs) return fail("{} has no records, so nothing was verified", folder.string());
      std::cout << folder.string() << " has no records yet, and was passed over\n";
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

Result<> save_image(io::Disk& disk, WallTime time, const std::vector<log::Moment>& moments,
                    const fs::path& path) {
  if (moments.size() != 1) return fail("there is no single frame for that time");
  const log::Moment& moment = moments.front();
  if (!moment.plan) return fail("the log has no plan from before that time, so no image");
  const std::optional<log::Image> image =
      TRY(log::ImageIndex::make(disk, time - 24h, time))
          .find(BootId{moment.boot.id()}, FrameNumber{moment.plan->frame()});
  if (!image) {
    return fail(
        "that frame is not in the ring, which keeps the latest on the robot, and only some of "
        "those under `images_gb_a_day`, nor in a clip");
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
  const WallTime last_day = TRY(last_day_of(disk, boots));
  const WallTime time = TRY(log::parse_time(arguments.time, last_day));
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
  if (!arguments.image.empty()) TRY(save_image(disk, time, moments, arguments.image));
  return exit;
}

Result<> check_is_new(const fs::path& folder) {
  if (std::error_code error; !fs::exists(folder, error) || fs::is_empty(folder, error)) return {};
  return fail("{} is not empty; name a new folder", folder.string());
}

// Writes files from several logs, of which one is open at a time.
class Export {
 public:
  using Add =
      std::function<Result<log::Findings>(io::Disk&, log::Window, std::ostream&, bool first)>;

  Export(std::vector<fs::path> folders, log::Window window)
      : folders_(std::move(folders)), window_(window), findings_(folders_.size()) {}

  Result<> write(const fs::path& path, const Add& add, const std::function<void()>& finish = {}) {
    if (path.empty()) return {};
    std::ofstream file = TRY(create_output(path));
    for (std::size_t i = 0; i < folders_.size(); ++i) {
      const std::unique_ptr<io::Disk> disk = TRY(open_log(folders_[i]));
      findings_[i].add(TRY(add(*disk, window_, file, i == 0)));
    }
    if (finish) finish();
    return flush(file, path);
  }

  [[nodiscard]] Result<Exit> tell_findings() const {
    Exit worst = Exit::kWell;
    for (std::size_t i = 0; i < folders_.size(); ++i) {
      std::ostringstream words;
      for (const std::string& what : findings_[i].damage) words << what << '\n';
      for (const std::string& what : findings_[i].unknown) words << what << '\n';
      const std::unique_ptr<io::Disk> disk = TRY(open_log(folders_[i]));
      TRY(tell_what_lacks(*disk, window_, words));
      if (folders_.size() > 1 && !words.str().empty()) std::cerr << folders_[i].string() << ":\n";
      std::cerr << words.str();
      worst = worse(worst, exit_after(findings_[i]));
    }
    return worst;
  }

 private:
  std::vector<fs::path> folders_;
  log::Window window_;
  std::vector<log::Findings> findings_;  // For each.
};

Result<Exit> export_logs(const LogFlags& arguments) {
  if (arguments.csv.empty() && arguments.mcap.empty() && arguments.stops.empty() &&
      arguments.track.empty() && arguments.rosbag.empty() && arguments.frames.empty()) {
    return fail(
        "give --csv FILE or --mcap FILE, or one of --rosbag, --track, --stops and --frames");
  }
  const std::vector<fs::path> folders = logs_among(arguments.folders);
  if (folders.size() > 1 && !arguments.mcap.empty()) {
    return fail("--mcap takes one robot; for an MCAP file of several, give --rosbag FILE");
  }
  Export all(folders, TRY(read_window(folders, arguments.from, arguments.to)));
  if (!arguments.frames.empty()) {
    TRY(check_is_new(arguments.frames));
    std::error_code told_below;
    fs::create_directories(arguments.frames, told_below);
    const log::Save beside = [&](const std::string& name, const std::string& bytes) {
      return save(arguments.frames / name, bytes);
    };
    const auto add = [&](io::Disk& disk, log::Window window, std::ostream& out, bool) {
      return log::export_frames(disk, window, out, beside);
    };
    TRY(all.write(arguments.frames / "frames.jsonl", add));
  }
  std::optional<log::Rosbag> bag;
  const auto add_to_bag = [&](io::Disk& disk, log::Window window, std::ostream& out, bool first) {
    return (first ? bag.emplace(out) : *bag).add_robot(disk, window);
  };
  const auto write_mcap = [](io::Disk& disk, log::Window window, std::ostream& out, bool) {
    return log::export_mcap(disk, window, out);
  };
  TRY(all.write(arguments.csv, log::export_csv));
  TRY(all.write(arguments.stops, log::export_stops));
  TRY(all.write(arguments.track, log::export_track));
  TRY(all.write(arguments.mcap, write_mcap));
  TRY(all.write(arguments.rosbag, add_to_bag, [&] { bag->finish(); }));
  return all.tell_findings();
}

Result<Exit> list_clips(const LogFlags& arguments) {
  const log::Window window =
      TRY(read_window(logs_among(arguments.folders), arguments.from, arguments.to));
  log::Findings findings;
  std::ostringstream list;
  for (const fs::path& folder : arguments.folders) {
    if (is_beside_logs(folder)) continue;
    const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(folder));
    std::ostringstream its;
    findings.add(TRY(log::show_clips(*disk, folder.string(), window, its)));
    // Two sites may each have a robot of one name.
    const auto namesakes = std::ranges::count(arguments.folders, last_part(folder), last_part);
    if (namesakes > 1 && !its.str().empty()) list << folder.string() << ":\n";
    list << its.str();
  }
  std::cout << (list.str().empty() ? "No clip is here, though a robot may still be sending one\n"
                                   : list.str());
  return flush(std::cout, "the output").map([&] { return exit_after(findings); });
}

Result<Exit> copy(io::Disk& disk, const LogFlags& arguments) {
  TRY(check_is_new(arguments.copy));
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
  const auto add_for_several = [&](const std::string& verb, const std::string& summary,
                                   std::string_view rest, auto action) -> CLI::App& {
    CLI::App& command = add_command(family, verb, summary, example(verb, rest), [=] {
      arguments->folders = open_out(arguments->folders);
      return action(*arguments);
    });
    command.add_option("FOLDER", arguments->folders, "The folders of one or more logs")->required();
    return command;
  };
  add_for_several("verify", "Check that nothing is damaged or missing. Exits with 1 if it is", "",
                  verify);
  add_window(add_for_several("clips", "List the clips, with the incidents that they are of", "",
                             list_clips));

  CLI::App& export_command =
      add_for_several("export", "Write commands, poses and frames to CSV or MCAP",
                      " --from 14:00 --to 14:10 --rosbag stop.mcap", export_logs);
  add_window(export_command);
  export_command.add_option("--csv", arguments->csv, "A CSV file to write, of each tick's command");
  export_command.add_option("--mcap", arguments->mcap,
                            "An MCAP file to write, of one robot's messages in JSON");
  export_command.add_option("--rosbag", arguments->rosbag,
                            "An MCAP file to write, for ROS 2's tools");
  export_command.add_option("--track", arguments->track,
                            "A CSV file to write, of poses and odometry");
  export_command.add_option("--frames", arguments->frames,
                            "A new folder, for each kept frame's JPEG, state and plan");
  export_command.add_option("--stops", arguments->stops,
                            "A CSV file to write, of the stops that odometry timed");
}

}  // namespace leash::cli
