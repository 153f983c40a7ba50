// The `leash` that is installed: what relays, servers and archives run, with neither the lab nor
// DDS. It hands the other commands to the programs of the packages that have them.
#include <unistd.h>

#include <filesystem>

#include "cli/program.h"

namespace {

// Each command's program, which is also its package.
constexpr std::pair<std::string_view, const char*> kElsewhere[] = {
    {"robot", "leash-robot"}, {"base-test", "leash-robot"}, {"sim", "leash-lab"},
    {"demo", "leash-lab"},    {"run", "leash-lab"},         {"audit", "leash-lab"},
    {"export", "leash-lab"},  {"capacity", "leash-lab"},    {"fake-model", "leash-lab"},
    {"sandbox", "leash-lab"}};

void list_elsewhere(CLI::App& app) {
  for (const auto& [command, package] : kElsewhere) {
    app.add_subcommand(std::string(command), fmt::format("From the package {}", package));
  }
}

}  // namespace

int main(int argc, char** argv) {
  using namespace leash::cli;
  for (const auto& [command, package] : kElsewhere) {
    if (argc < 2 || argv[1] != command) continue;
    std::error_code unknown;
    const std::filesystem::path program =
        std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename(package);
    execv(program.c_str(), argv);
    std::fprintf(stderr, "leash: `leash %s` needs the package %s (%s: %s)\n", argv[1], package,
                 program.c_str(), std::strerror(errno));
    return static_cast<int>(Exit::kBadInput);
  }
  return run_program("leash", argc, argv,
                     {add_nodes, add_keys, add_watch, add_order, add_desk, add_log, add_log_fetch,
                      list_elsewhere});
}
