#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/images.h"
#include "log/inspect/inspect.h"
#include "log/inspect/moment.h"
#include "log/inspect/wall_time.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::vector<fs::path> folders;  // For `verify`.
  fs::path folder;
  std::string time;
  std::string from;
  std::string to;
  fs::path image;
  fs::path csv;
  fs::path mcap;
};

Exit exit_for(const log::Findings& findings) {
  return findings.empty() ? Exit::kWell : Exit::kBrokenPromise;
}

Result<std::unique_ptr<io::Disk>> open_log(const fs::path& folder) {
  Result<std::unique_ptr<io::Disk>> disk = io::open_disk(folder);
  const auto segments = disk.and_then([](const auto& open) { return log::list_segments(*open); });
  if (!segments) return tl::unexpected(segments.error());
  if (!segments->empty()) return disk;
  return fail(
      "{} holds no .leashlog file; name a robot's [log] folder, or its folder in an archive",
      folder.string());
}

Result<log::Window> read_window(io::Disk& disk, const Arguments& arguments) {
  if (arguments.from.empty() && arguments.to.empty()) return log::Window{};
  return log::index_boots(disk).and_then([&](const auto& boots) -> Result<log::Window> {
    const auto read = [&](const std::string& text, WallTime fallback) {
      return text.empty() ? fallback : log::parse_time(text, end_of(boots));
    };
    const Result<WallTime> from = read(arguments.from, WallTime::min());
    const Result<WallTime> to = read(arguments.to, WallTime::max());
    if (!from || !to) return tl::unexpected(from ? to.error() : from.error());
    if (*from <= *to) return log::Window{*from, *to};
    return fail("--from {} is after --to {}", log::local_text(*from), log::local_text(*to));
  });
}

Result<> write_file(const fs::path& path, const std::function<Result<>(std::ostream&)>& write) {
  if (log::parse_segment({path.filename()})) return fail("will not write over {}", path.string());
  std::ofstream file(path, std::ios::binary);
  if (file) {
    if (Result<> written = write(file); !written) return written;
    file.close();
  }
  if (!file) return fail("cannot write {}: {}", path.string(), std::strerror(errno));
  return {};
}

Result<Exit> show(io::Disk& disk, const Arguments& arguments) {
  return read_window(disk, arguments)
      .and_then([&](log::Window window) { return log::show(disk, window, std::cout); })
      .map(exit_for);
}

Result<Exit> follow(io::Disk& disk, const Arguments& /*arguments*/) {
  const auto wait = [] {
    std::this_thread::sleep_for(200ms);
    return true;
  };
  return log::follow(disk, wait, std::cout).map(exit_for);
}

Result<Exit> verify(const Arguments& arguments) {
  Exit worst = Exit::kWell;
  for (const fs::path& folder : arguments.folders) {
    const Result<log::Findings> findings =
        open_log(folder).and_then([](const auto& disk) { return log::verify(*disk, std::cout); });
    if (findings) {
      std::cout << folder.string() << (findings->empty() ? " is intact\n" : " is DAMAGED\n");
    } else {
      std::cerr << "leash: " << findings.error().message << '\n';
    }
    worst = std::max(worst, findings.map(exit_for).value_or(Exit::kBadInput));
  }
  return worst;
}

Result<> save(const fs::path& path, const std::string& bytes) {
  return write_file(path, [&](std::ostream& out) {
    out << bytes;
    return Result<>();
  });
}

Result<> save_image(io::Disk& disk, const std::vector<log::Moment>& moments, const fs::path& path) {
  if (moments.size() != 1) return fail("there is no single frame for that time");
  const log::Moment& moment = moments.front();
  if (!moment.plan) return fail("the log has no plan from before that time, so no image");
  const FrameNumber frame{moment.plan->frame()};
  return log::ImageIndex::make(disk).and_then([&](const log::ImageIndex& ring) -> Result<> {
    const std::optional<log::Image> image = ring.find(BootId{moment.boot.id()}, frame);
    if (!image) return fail("that frame is not in the ring, which keeps the latest on the robot");
    Result<> saved = save(path, image->jpeg());
    const auto save_beside = [&](const std::string& name, const std::string& jpeg) {
      const fs::path other = fs::path(path).replace_filename(
          fmt::format("{}-{}{}", path.stem().string(), name, path.extension().string()));
      if (!saved || jpeg.empty() || name.find('/') != std::string::npos) return;
      saved = save(other, jpeg).map([&] { std::cout << "Also wrote " << other.string() << '\n'; });
    };
    for (const log::Image::View& view : image->views())
      save_beside("view-" + view.camera(), view.jpeg());
    save_beside("goal", image->goal());
    return saved;
  });
}

Result<Exit> at(io::Disk& disk, const Arguments& arguments) {
  const WallTime now = io::system_clock().wall();
  const auto boots = log::index_boots(disk);
  if (!boots) return tl::unexpected(boots.error());
  const Result<WallTime> time = log::parse_time(arguments.time, end_of(*boots));
  if (!time) return tl::unexpected(time.error());
  const auto moments = log::find_moments(disk, *boots, *time, now);
  if (!moments) return tl::unexpected(moments.error());

  bool damaged = false;
  if (moments->empty()) {
    const log::Flaws flaws = log::find_flaws(disk, *boots, *time);
    std::cout << log::explain_absence(*boots, *time) << log::explain(flaws);
    damaged = !flaws.damage.empty();
  }
  if (moments->size() > 1) std::cout << "The robot's clock showed that time more than once.\n";
  for (const log::Moment& moment : *moments) {
    std::cout << log::explain(moment);
    damaged |= !moment.flaws.damage.empty();
  }
  const Exit exit = damaged ? Exit::kBrokenPromise : Exit::kWell;
  if (arguments.image.empty()) return exit;
  return save_image(disk, *moments, arguments.image).map([&] { return exit; });
}

Result<Exit> export_log(io::Disk& disk, const Arguments& arguments) {
  if (arguments.csv.empty() && arguments.mcap.empty())
    return fail("give --csv FILE or --mcap FILE");
  const Result<log::Window> window = read_window(disk, arguments);
  if (!window) return tl::unexpected(window.error());
  log::Findings findings;
  const auto write = [&](const fs::path& path, auto exporter) -> Result<> {
    if (path.empty()) return {};
    return write_file(path, [&](std::ostream& out) {
      return exporter(disk, *window, out).map([&](log::Findings met) {
        findings = std::move(met);
      });
    });
  };
  return write(arguments.csv, log::export_csv)
      .and_then([&] { return write(arguments.mcap, log::export_mcap); })
      .map([&] {
        for (const std::string& finding : findings) std::cerr << finding << '\n';
        return exit_for(findings);
      });
}

}  // namespace

void add_log(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& family =
      *app.add_subcommand("log", "Read a robot's log, on the robot or in an archive");
  family.require_subcommand(1);
  const auto example = [&](std::string_view verb, std::string_view rest) {
    return fmt::format("{} log {} /var/lib/leash-robot{}", app.get_name(), verb, rest);
  };
  family.footer("Example:\n  " + example("at", " 14:03:07"));

  const auto add = [&](const std::string& verb, const std::string& summary, std::string_view rest,
                       auto action) -> CLI::App& {
    CLI::App& command = add_command(family, verb, summary, example(verb, rest), [=] {
      return open_log(arguments->folder)
          .and_then([&](const auto& disk) { return action(*disk, *arguments); })
          .and_then([](Exit exit) -> Result<Exit> {
            if (std::cout.flush()) return exit;
            return fail("cannot write the output: {}", std::strerror(errno));
          });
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
  add_command(family, "verify", "Check that nothing is damaged or missing. Exits with 1 if it is",
              example("verify", ""), [arguments] { return verify(*arguments); })
      .add_option("FOLDER", arguments->folders, "The folders of one or more logs")
      ->required();

  CLI::App& export_command = add("export", "Write each tick's command to CSV, or MCAP for Foxglove",
                                 " --from 14:00 --to 14:10 --mcap stop.mcap", export_log);
  add_window(export_command);
  export_command.add_option("--csv", arguments->csv, "The CSV file to write");
  export_command.add_option("--mcap", arguments->mcap, "The MCAP file to write");
}

}  // namespace leash::cli
