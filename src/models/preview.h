// For `leash server --check`: what a model is given for the user's own picture, and what it plans.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "models/config.h"

namespace leash::models {

class Caller;

struct Preview {
  std::filesystem::path image;  // A JPEG, which stands for every camera. Empty: no preview.
  std::string prompt;           // Empty: the warm-up's.
  std::vector<float> state;     // Later values are 0.
  std::filesystem::path save;   // A folder for the inputs. Empty: they are only described.
};

// The caller must be warm.
Result<std::string> preview(const Config& config, const Preview& wanted, Caller& caller);

// Lines that warn of a plan which few robots or none could use.
std::string notes_on(const wire::ModelOutput& output);

}  // namespace leash::models
