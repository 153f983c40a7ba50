// `leash look` and `leash desk`: a person sees through a robot's camera, and drives it.
#include <csignal>
#include <fstream>

#include "cli/operator_flags.h"
#include "desk/page/page.h"

namespace leash::cli {
namespace {

constexpr Duration kOldPicture = 2s;

struct LookFlags {
  control_room::Operator caller;
  std::string robot;
  std::string out;
  double timeout_s = 5;
};

struct DeskFlags {
  control_room::Operator caller;
  std::string robot;
  std::uint16_t port = 0;
  double top_m_s = desk::kUsualTopMS;
};

Result<Exit> look(const LookFlags& flags) {
  if (!(flags.timeout_s >= 0.1 && flags.timeout_s <= 3600))
    return fail("a timeout must be from 0.1 to 3600 s");
  io::Loop loop;
  desk::Console console(loop, TRY(control_room::access_of(flags.caller)));
  TRY(console.use([&](Instant now, desk::Desk& desk) { return desk.watch(now, flags.robot); }));
  const Instant end = loop.clock().now() + from_seconds(flags.timeout_s);
  std::optional<desk::Picture> picture;
  io::Timer pause(loop, [&] { loop.stop(); });
  while (!picture && console.view().mistake.empty() && loop.clock().now() < end) {
    pause.set(loop.clock().now() + 2ms);
    loop.run();
    console.use([&](Instant now, desk::Desk& desk) {
      desk.attend(now);
      if (desk.picture() != nullptr) picture = *desk.picture();
    });
  }
  const desk::View view = console.view();
  if (!picture) {
    if (!view.mistake.empty()) return fail("{}", view.mistake);
    fmt::print(stderr, "leash: no picture of {}: {}\n", flags.robot, view.obstacle);
    return Exit::kFleetFault;
  }
  const Duration age = loop.clock().now() - picture->captured;
  if (!(std::ofstream(flags.out, std::ios::binary) << picture->jpeg << std::flush))
    return fail("cannot write {}: {}", flags.out, std::strerror(errno));
  fmt::print(stderr, "{}: the picture is at most {:.2f} s old{}\n", flags.robot, to_seconds(age),
             age > kOldPicture ? ", and the robot has no newer one" : "");
  return age > kOldPicture ? Exit::kFleetWarning : Exit::kWell;
}

Result<Exit> serve_desk(const DeskFlags& flags) {
  TRY(desk::check({.top_m_s = flags.top_m_s}));
  io::Loop loop;
  desk::Console console(loop, TRY(control_room::access_of(flags.caller)));
  if (!flags.robot.empty())
    TRY(console.use([&](Instant now, desk::Desk& desk) { return desk.watch(now, flags.robot); }));
  const desk::Page page(loop, console, flags.port, flags.top_m_s);
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [&] { loop.stop(); });
  fmt::print("Open {}\nWhoever has that address can drive under your key. Ctrl-C ends the desk.\n",
             page.url());
  std::fflush(stdout);
  loop.run();
  if (const desk::View view = console.view(); view.phase > desk::Phase::kLooking)
    fmt::print(stderr, "leash: {} stands until somebody hands it back\n", view.robot);
  return Exit::kWell;
}

}  // namespace

void add_desk(CLI::App& app) {
  const std::string robot_help = "Its name, or SITE/ROBOT with a key for several sites";
  const auto looking = std::make_shared<LookFlags>();
  CLI::App& look_command =
      add_command(app, "look", "Save a robot's newest picture",
                  "leash look picker-7 --out now.jpg --relay 10.0.0.7:7300 --key night-shift.key",
                  [looking] { return look(*looking); });
  look_command.add_option("ROBOT", looking->robot, robot_help)->required();
  look_command.add_option("--out", looking->out, "The JPEG file to write")->required();
  add_operator_flags(look_command, looking->caller);
  look_command.add_option("--timeout", looking->timeout_s, "Seconds to keep trying")
      ->capture_default_str();

  const auto flags = std::make_shared<DeskFlags>();
  CLI::App& command =
      add_command(app, "desk", "Serve a page on this computer, from which a person drives a robot",
                  "leash desk picker-7 --relay 10.0.0.7:7300 --key night-shift.key",
                  [flags] { return serve_desk(*flags); });
  command.add_option("ROBOT", flags->robot, "The one to look at first. " + robot_help);
  add_operator_flags(command, flags->caller);
  command.add_option("--port", flags->port, "On 127.0.0.1. By default, any that is free");
  command
      .add_option("--top-speed", flags->top_m_s, "In m/s, for a robot that this desk takes over")
      ->capture_default_str();
}

}  // namespace leash::cli
