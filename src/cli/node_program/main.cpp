// The `leash` that is installed: what relays, servers and archives run, with neither the lab nor
// DDS. It hands the other commands to the programs of the packages that have them.
#include <unistd.h>

#include <array>
#include <filesystem>

#include "cli/commands.h"
#include "cli/program.h"

namespace leash::cli {
namespace {

struct Elsewhere {
  const char* command;
  const char* program;  // Also its package.
};

constexpr std::array<Elsewhere, 8> kElsewhere{{
    {"robot", "leash-robot"},
    {"sim", "leash-lab"},
    {"demo", "leash-lab"},
    {"run", "leash-lab"},
    {"audit", "leash-lab"},
    {"export", "leash-lab"},
    {"capacity", "leash-lab"},
    {"fake-model", "leash-lab"},
}};

void add_commands(CLI::App& app) {
  add_node_commands(app);
  for (const auto& [command, program] : kElsewhere) {
    app.add_subcommand(command, fmt::format("From the package {}", program));
  }
}

// Returns only if that failed.
void hand_over(const Elsewhere& to, char** argv) {
  std::error_code unknown;
  const std::filesystem::path program =
      std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename(to.program);
  execv(program.c_str(), argv);
  std::fprintf(stderr, "leash: `leash %s` needs the package %s (%s: %s)\n", to.command, to.program,
               program.c_str(), std::strerror(errno));
}

}  // namespace
}  // namespace leash::cli

int main(int argc, char** argv) {
  for (const leash::cli::Elsewhere& elsewhere : leash::cli::kElsewhere) {
    if (argc < 2 || std::string_view(argv[1]) != elsewhere.command) continue;
    hand_over(elsewhere, argv);
    return static_cast<int>(leash::cli::Exit::kBadInput);
  }
  return leash::cli::run_program("leash", leash::cli::add_commands, argc, argv);
}
