#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/parallel.h"
#include "cli/command.h"
#include "cli/log_folders.h"
#include "cli/shared_output.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/images/images.h"
#include "log/inspect/inspect.h"
#include "log/inspect/moment.h"
#include "log/inspect/rosbag.h"
#include "log/inspect/wall_time.h"
#include "log/read/copy.h"
#include "log/read/joined.h"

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
  fs::path tasks;
  fs::path track;
  fs::path rosbag;
  fs::path frames;
};

Exit exit_after(const log::Findings& findings) { return Outcome().add(findings).exit(); }

Result<> save(const fs::path& path, const std::string& bytes) {
  std::ofstream file = TRY(create_output(path));
  return flush(file << bytes, path);
}

// A window with no end asks only for what there is, so this changes no exit status.
Result<> tell_what_lacks(io::Disk& disk, log::Window window, std::ostream& out) {
  if (TRY(log::list_segments(disk)).empty() && !log::find_total_loss(disk))
    out << "Note: no records are here yet, only clips\n";
  if (window.to != WallTime::max()) return {};
  const std::vector<log::BootIndex> boots = TRY(log::index_boots(disk));
  if (!boots.empty() && boots.back().segments.back().sequel == log::Sequel::kElsewhere) {
    out << fmt::format("Note: anything after {} has not reached this archive\n",
                       log::local_text(boots.back().ends()));
  }
  return {};
}

Result<Exit> show(const log::OpenLog& one, const LogFlags& arguments) {
  io::Disk& disk = *one.disk;
  const log::Window window = TRY(read_window({&one, 1}, arguments.from, arguments.to));
  const log::Findings findings = TRY(log::show(disk, window, std::cout));
  return tell_what_lacks(disk, window, std::cout).map([&] { return exit_after(findings); });
}

Result<Exit> follow(const log::OpenLog& one, const LogFlags& /*arguments*/) {
  const auto wait = [] {
    std::this_thread::sleep_for(200ms);
    return true;
  };
  return log::follow(*one.disk, wait, std::cout).map(exit_after);
}

Result<Exit> verify(const LogFlags& arguments) {
  Outcome outcome;
  const log::FoundLogs found = TRY(open_logs(arguments.folders, outcome));
  for (const fs::path& path : found.others)
    std::cout << path.string() << " is no log, and was passed over\n";
  for (const fs::path& folder : found.empty)
    std::cout << folder.string() << " has no records yet, and was passed over\n";
  const log::Window window = TRY(read_window(found.logs, arguments.from, arguments.to));
  if (!window.is_all() && !found.empty.empty()) outcome.add(Exit::kNotKnown);
  std::atomic<bool> any_read = false;
  std::vector<Result<log::Findings>> all(found.logs.size());
  write_in_parallel(all.size(), std::cout, [&](std::size_t i, std::ostream& out) {
    const log::OpenLog& one = found.logs[i];
    const auto segments = log::list_segments(*one.disk);
    const Result<log::Findings>& findings = all[i] = log::verify(*one.disk, out, window);
    if (!findings) return;
    if (findings->empty() && segments && segments->empty()) {
      out << name_of(one) << " has no records yet, only clips\n";
    } else {
      any_read = true;
      out << name_of(one)
          << (findings->empty()          ? " is intact" + describe(window)
              : findings->damage.empty() ? " may lack records: that is NOT KNOWN"
                                         : " is DAMAGED or lacks records")
          << '\n';
    }
  });
  for (const auto& findings : all)
    findings ? outcome.add(*findings) : outcome.add(findings.error());
  TRY(flush(std::cout, "the output"));
  if (!any_read) return fail("no record was verified");
  return outcome.exit();
}

Result<> save_image(io::Disk& disk, WallTime time, const std::vector<log::Moment>& moments,
                    const fs::path& path) {
  if (moments.size() != 1) return fail("there is no single frame for that time");
  const log::Moment& moment = moments.front();
  if (!moment.plan) return fail("the log has no plan from before that time, so no image");
  const log::ImageIndex images = TRY(log::ImageIndex::make(disk, time - 24h, time));
  const std::optional<log::Image> image =
      images.find(BootId{moment.boot.id()}, FrameNumber{moment.plan->frame()});
  if (!image && !images.damage().empty()) {
    return fail("that frame is not here, and may have been lost to {}", images.damage().front());
  }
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

Result<Exit> at(const log::OpenLog& robot, const LogFlags& arguments) {
  io::Disk& disk = *robot.disk;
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
  Outcome outcome;
  if (moments.empty()) outcome.add(Exit::kNotKnown).add(flaws);
  for (log::Moment& moment : moments) {
    if (!moment.confirmed) moment.flaws.add(std::exchange(flaws, {}));
    std::cout << log::explain(moment);
    outcome.add(moment.flaws);
  }
  if (logged == 1)
    std::erase_if(moments, [](const auto& one) { return one.last_record.has_value(); });
  if (!arguments.image.empty()) TRY(save_image(disk, time, moments, arguments.image));
  return outcome.exit();
}

Result<> check_is_new(const fs::path& folder) {
  if (std::error_code error; !fs::exists(folder, error) || fs::is_empty(folder, error)) return {};
  return fail("{} is not empty; name a new folder", folder.string());
}

// Writes files from several logs. One that cannot be read costs the others nothing.
class Export {
 public:
  using Add = std::function<Result<log::Findings>(io::Disk&, log::Window, std::ostream&)>;

  explicit Export(const Selection& selection)
      : robots_(selection.robots), window_(selection.window), findings_(robots_.size()) {}

  // Without `finish`, the file is made of `header` and lines, which all cores write.
  Result<> write(const fs::path& path, std::string_view header, const Add& add,
                 const std::function<void()>& finish = {}) {
    if (path.empty()) return {};
    std::ofstream file = TRY(create_output(path));
    const auto add_robot = [&](std::size_t i, std::ostream& out) {
      const Result<log::Findings> more = add(*robots_[i].disk, window_, out);
      if (!more) findings_[i] = more;
      if (findings_[i]) findings_[i]->add(*more);
    };
    if (finish) {
      for (std::size_t i = 0; i < robots_.size(); ++i) add_robot(i, file);
      finish();
    } else {
      write_in_parallel(robots_.size(), file << header, add_robot);
    }
    return flush(file, path);
  }

  Result<> tell_findings(Outcome& outcome) const {
    std::vector<std::ostringstream> lacks(robots_.size());
    TRY(in_parallel(lacks.size(), [&](std::size_t i) {
      return findings_[i] ? tell_what_lacks(*robots_[i].disk, window_, lacks[i]) : Result<>();
    }));
    for (std::size_t i = 0; i < robots_.size(); ++i) {
      if (!findings_[i]) {
        outcome.add(Error{name_of(robots_[i]) + ": " + findings_[i].error().message});
        continue;
      }
      std::ostringstream words;
      for (const std::string& what : findings_[i]->damage) words << what << '\n';
      for (const std::string& what : findings_[i]->unknown) words << what << '\n';
      words << lacks[i].str();
      const bool of_several = robots_.size() > 1 || robots_[i].folders.size() > 1;
      if (of_several && !words.str().empty()) std::cerr << name_of(robots_[i]) << ":\n";
      std::cerr << words.str();
      outcome.add(*findings_[i]);
    }
    return {};
  }

 private:
  std::span<const log::OpenLog> robots_;
  log::Window window_;
  std::vector<Result<log::Findings>> findings_;  // For each.
};

Result<Exit> export_logs(const LogFlags& arguments) {
  if (arguments.csv.empty() && arguments.mcap.empty() && arguments.stops.empty() &&
      arguments.tasks.empty() && arguments.track.empty() && arguments.rosbag.empty() &&
      arguments.frames.empty()) {
    return fail(
        "give --csv FILE or --mcap FILE, or one of --rosbag, --tasks, --track, --stops and "
        "--frames");
  }
  Outcome outcome;
  const Selection selection =
      TRY(select_logs(arguments.folders, arguments.from, arguments.to, outcome));
  if (selection.robots.size() > 1 && !arguments.mcap.empty()) {
    return fail("--mcap takes one robot; for an MCAP file of several, give --rosbag FILE");
  }
  Export all(selection);
  if (!arguments.frames.empty()) {
    TRY(check_is_new(arguments.frames));
    std::error_code told_below;
    fs::create_directories(arguments.frames, told_below);
    const log::Save beside = [&](const std::string& name, const std::string& bytes) {
      return save(arguments.frames / name, bytes);
    };
    const auto add = [&](io::Disk& disk, log::Window window, std::ostream& out) {
      return log::export_frames(disk, window, out, beside);
    };
    TRY(all.write(arguments.frames / "frames.jsonl", "", add));
  }
  std::optional<log::Rosbag> bag;
  const auto add_to_bag = [&](io::Disk& disk, log::Window window, std::ostream& out) {
    return (bag ? *bag : bag.emplace(out)).add_robot(disk, window);
  };
  TRY(all.write(arguments.csv, log::kCsvHeader, log::export_csv));
  TRY(all.write(arguments.tasks, log::kTasksHeader, log::export_tasks));
  TRY(all.write(arguments.stops, log::kStopsHeader, log::export_stops));
  TRY(all.write(arguments.track, log::kTrackHeader, log::export_track));
  TRY(all.write(arguments.mcap, "", log::export_mcap, [] {}));
  TRY(all.write(arguments.rosbag, "", add_to_bag, [&] { bag->finish(); }));
  return all.tell_findings(outcome).map([&] { return outcome.exit(); });
}

// It lists files, so each folder stands by itself.
Result<Exit> list_clips(const LogFlags& arguments) {
  Outcome outcome;
  const std::vector<log::OpenLog> logs = TRY(open_logs(arguments.folders, outcome)).logs;
  const log::Window window = TRY(read_window(logs, arguments.from, arguments.to));
  const auto last_part = [](const log::OpenLog& one) {
    return (one.folders.front() / "").parent_path().filename();
  };
  std::string list;
  for (const log::OpenLog& one : logs) {
    std::ostringstream its;
    const Result<log::Findings> findings = log::show_clips(*one.disk, name_of(one), window, its);
    findings ? outcome.add(*findings) : outcome.add(findings.error());
    // Two sites may each have a robot of one name.
    if (!its.str().empty() && std::ranges::count(logs, last_part(one), last_part) > 1)
      list += name_of(one) + ":\n";
    list += its.str();
  }
  if (list.empty() && outcome.exit() == Exit::kWell) {
    list = fmt::format("No clip is here{}, though a robot may still be sending one\n",
                       describe(window));
  }
  return flush(std::cout << list, "the output").map([&] { return outcome.exit(); });
}

Result<Exit> copy(const log::OpenLog& one, const LogFlags& arguments) {
  TRY(check_is_new(arguments.copy));
  const std::unique_ptr<io::Disk> to = TRY(io::make_disk(arguments.copy));
  return log::copy_log(*one.disk, *to).map([] { return Exit::kWell; });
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
          log::OpenLog one{{arguments->folder}};
          one.disk = TRY(log::open_log(arguments->folder));
          const Exit exit = TRY(action(one, *arguments));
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
    CLI::App& command =
        add_command(family, verb, summary, example(verb, rest), [=] { return action(*arguments); });
    command.add_option("FOLDER", arguments->folders, "The folders of one or more logs")->required();
    return command;
  };
  add_window(add_for_several(
      "verify", "Check that nothing is damaged or missing. Exits with 1 if it is", "", verify));
  add_window(add_for_several("clips", "List the clips, with the incidents that they are of", "",
                             list_clips));

  CLI::App& export_command =
      add_for_several("export", "Write commands, poses and frames to CSV or MCAP",
                      " --from 14:00 --to 14:10 --rosbag stop.mcap", export_logs);
  add_window(export_command);
  export_command.add_option("--csv", arguments->csv, "A CSV file to write, of each tick's command");
  export_command.add_option("--tasks", arguments->tasks,
                            "A CSV file to write, of each task's times, outcome and drivers");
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
