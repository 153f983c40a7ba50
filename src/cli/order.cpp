// `leash order`: the control room's orders to a fleet.
#include <csignal>
#include <functional>
#include <memory>

#include "cli/command.h"
#include "cli/operator_flags.h"

namespace leash::cli {
namespace {

using control_room::Reply;

struct OrderFlags {
  control_room::Operator caller;
  control_room::Robots robots;
  control_room::Manner manner;
  bool json = false;
  bool history = false;
  double m_s = 0;
  double mb = 0;
  std::string word;  // A version or an id.
  std::string fallback;
};

Exit print_reply(const Reply& reply, bool json) {
  fmt::print("{}", json ? reply.json : reply.text);
  std::fflush(stdout);
  for (const std::string& problem : reply.problems) fmt::print(stderr, "leash: {}\n", problem);
  if (reply.outcome == Reply::Outcome::kFailed) return Exit::kFleetFault;
  return reply.outcome == Reply::Outcome::kWell ? Exit::kWell : Exit::kFleetWarning;
}

volatile std::sig_atomic_t interruption = 0;

// A command that is broken off may have left an order in force, so it still says what it did.
Result<Exit> carry_out(Result<Reply> (*act)(const OrderFlags&), OrderFlags& flags) {
  for (const int signal : {SIGINT, SIGTERM}) {
    if (std::signal(signal, [](int caught) { interruption = caught; }) == SIG_IGN)
      std::signal(signal, SIG_IGN);
  }
  flags.caller.is_interrupted = [] { return interruption != 0; };
  const Exit exit = print_reply(TRY(act(flags)), flags.json);
  if (interruption != 0) {
    std::signal(interruption, SIG_DFL);
    std::raise(interruption);
  }
  return exit;
}

// A flag with an empty value, as from an unset variable, must not widen the order to all robots.
template <typename Given, typename Value>
CLI::Option* add_narrowing(
    CLI::App& verb, const std::string& name, std::optional<Value>& value, const std::string& help,
    const std::type_identity_t<std::function<Value(const Given&)>>& read = std::identity()) {
  return verb
      .add_option_function<Given>(
          name, [&value, read](const Given& given) { value = read(given); }, help)
      ->check([](const std::string& text) { return text.empty() ? "it is empty" : ""; });
}

// At each comma that is not inside a pattern's [...].
std::vector<std::string> split_patterns(const std::vector<std::string>& lists) {
  std::vector<std::string> patterns;
  for (const std::string& list : lists) {
    std::size_t start = 0;
    for (std::size_t at = 0; at < list.size(); ++at) {
      if (list[at] == '[' && list.find(']', at) != list.npos) at = list.find(']', at);
      if (list[at] != ',') continue;
      patterns.push_back(list.substr(start, at - start));
      start = at + 1;
    }
    patterns.push_back(list.substr(start));
  }
  // A list may end in a comma. One of commas alone must not become no list, which means all robots.
  if (!std::ranges::all_of(patterns, &std::string::empty)) std::erase(patterns, "");
  return patterns;
}

std::vector<double> read_corners(const std::string& list) {
  std::vector<double> numbers;
  for (const std::string& word : CLI::detail::split(list, ',')) {
    if (!CLI::detail::lexical_cast(word, numbers.emplace_back()))
      throw CLI::ConversionError(word, "--area");
  }
  return numbers;
}

void add_choice_of_robots(CLI::App& verb, OrderFlags& flags) {
  control_room::Robots& robots = flags.robots;
  verb.add_option("--why", flags.manner.why, "The reason, which each robot logs")->required();
  verb.add_flag("--all", robots.all, "Every robot");
  add_narrowing<std::string>(verb, "--site", robots.site, "Only the robots of this site");
  add_narrowing<std::vector<std::string>>(verb, "--robots", robots.names,
                                          "Only these names, or patterns such as 'picker-*'",
                                          split_patterns)
      ->allow_extra_args(false);
  add_narrowing<double>(verb, "--percent", robots.percent,
                        "Only this share of the robots. A larger share includes a smaller one");
  add_narrowing<std::string>(
      verb, "--area", robots.area,
      "Only while inside X1,Y1,X2,Y2 in metres, or a polygon of more corners, or "
      "where the position is unknown. Give an order for each area",
      read_corners);
}

struct Verb {
  CLI::App& command;
  OrderFlags& flags;
};

}  // namespace

void add_order(CLI::App& app) {
  CLI::App& order =
      *app.add_subcommand("order", "Hold, slow, record or change the model of a fleet");
  order.require_subcommand(1);
  order.footer(
      "A hold is not an emergency stop. The exit status is 0 if the order is durable, 5 if it is "
      "not, and 4 if it is, but --wait has not seen every robot obey.\n\nExample:\n  "
      "leash order hold --all --why spill --wait --relay 10.0.0.7:7300 --key night-shift.key");
  const auto add_verb = [&](const std::string& name, const std::string& summary,
                            std::string_view example, Result<Reply> (*act)(const OrderFlags&)) {
    const auto flags = std::make_shared<OrderFlags>();
    CLI::App& command = add_command(
        order, name, summary,
        fmt::format("leash order {} {} --relay 10.0.0.7:7300 --key night-shift.key", name, example),
        [=] { return carry_out(act, *flags); });
    add_operator_flags(command, flags->caller);
    command.add_option("--timeout", flags->manner.timeout_s, "Seconds to keep trying")
        ->capture_default_str();
    command.add_flag("--json", flags->json, "Print JSON");
    return Verb{command, *flags};
  };

  const Verb hold = add_verb("hold", "Brake robots to rest, until the order is lifted",
                             "--all --why 'spill in aisle 4' --wait",
                             [](const OrderFlags& f) { return f.caller.hold(f.robots, f.manner); });
  const Verb limit = add_verb("limit", "Limit robots' speed, until the order is lifted",
                              "0.3 --area 0,0,20,8 --why 'wet floor'", [](const OrderFlags& f) {
                                return f.caller.limit(f.m_s, f.robots, f.manner);
                              });
  limit.command.add_option("M_S", limit.flags.m_s, "Metres a second")->required();
  const Verb record = add_verb("record", "Keep robots' frames for training, up to a budget",
                               "500 --percent 5 --why 'new shelves'", [](const OrderFlags& f) {
                                 return f.caller.record(f.mb, f.robots, f.manner);
                               });
  record.command.add_option("MB", record.flags.mb, "The most that each robot keeps")->required();
  const Verb model = add_verb(
      "model", "Let only one model version plan for robots. The latest stands",
      "v2 --percent 5 --why canary",
      [](const OrderFlags& f) { return f.caller.model(f.word, f.fallback, f.robots, f.manner); });
  model.command.add_option("VERSION", model.flags.word, "As `leash status` shows it")->required();
  model.command.add_option("--fallback", model.flags.fallback, "It plans while VERSION cannot");
  model.command.add_flag("--force", model.flags.manner.force, "Even if no server has VERSION");
  const Verb clear = add_verb("clear", "Clear the faults that robots' bases have now",
                              "--robots picker-7 --why 'brakes checked'", [](const OrderFlags& f) {
                                return f.caller.clear(f.robots, f.manner);
                              });
  const Verb lift = add_verb("lift", "End an order", "9f04c1d2-7",
                             [](const OrderFlags& f) { return f.caller.lift(f.word, f.manner); });
  lift.command.add_option("--why", lift.flags.manner.why, "The reason, for the history");
  lift.command.add_flag("--force", lift.flags.manner.force, "Even if no relay knows the order");
  const Verb repeat =
      add_verb("repeat", "Take an order to each site that lacks it", "9f04c1d2-7",
               [](const OrderFlags& f) { return f.caller.repeat(f.word, f.manner); });
  const Verb list =
      add_verb("list", "Show the orders in force", "--history",
               [](const OrderFlags& f) { return f.caller.list(f.history, f.manner); });
  list.command.add_flag("--history", list.flags.history, "And the latest that were lifted");

  for (const auto& [command, flags] : {hold, limit, record, model, clear})
    add_choice_of_robots(command, flags);
  for (const auto& [command, flags] : {hold, limit, model, repeat})
    command.add_flag("--wait", flags.manner.wait, "Wait until the robots obey, and name the rest");
  for (const auto& [command, flags] : {lift, repeat})
    command.add_option("ID", flags.word, "As the order's command or `list` printed it")->required();
}

}  // namespace leash::cli
