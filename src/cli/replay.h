// `leash server --replay`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/command.h"
#include "models/config.h"

namespace leash::cli {

struct ReplayFlags {
  std::vector<std::filesystem::path> folders;  // Empty: no replay was asked for.
  std::string from;
  std::string to;
  std::filesystem::path csv;

  void add_to(CLI::App& server);
};

Result<Exit> run_replay(const models::Config& model, const ReplayFlags& flags);

}  // namespace leash::cli
