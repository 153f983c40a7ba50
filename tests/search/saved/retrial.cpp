// retrial FILE [SEED [DIR]]: judges a saved trial as the search did, and keeps its records in DIR.
//
// A comparison is PROPERTY-N.toml, with its other fleet beside it in PROPERTY-N.reference.
#include <fstream>
#include <regex>

#include "lab/records/scratch.h"
#include "lab/search/search.h"

namespace leash::search {
namespace {

namespace fs = std::filesystem;

std::string text_of(const fs::path& file) {
  std::ifstream stream(file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

Verdict judge_saved(const fs::path& file, std::string seed, const fs::path& dir) {
  const std::string text = text_of(file);
  const std::regex seed_line("seed = ([0-9]+)\n");
  if (std::smatch own; seed == "own" && std::regex_search(text, own, seed_line)) seed = own[1];
  const std::string fleet = std::regex_replace(text, seed_line, "");
  const std::string name = file.stem();
  const auto property = static_cast<Property>(
      std::ranges::find(kPropertyNames, name.substr(0, name.rfind('-'))) - kPropertyNames.begin());
  if (!compares(property)) return judge(Trial::from_text("seed = " + seed + "\n" + fleet), dir);
  const std::string reference = text_of(fs::path(file).replace_extension("reference"));
  return compare({property, reference, fleet, "the change"}, std::stoull(seed), dir).value();
}

}  // namespace
}  // namespace leash::search

// NOLINTNEXTLINE(bugprone-exception-escape): a test may end so.
int main(int count, char** words) {
  if (count < 2) return 2;
  const leash::records::Scratch scratch("leash-retrial");
  const std::string seed = count > 2 ? words[2] : "own";
  const std::string failure =
      leash::search::judge_saved(words[1], seed, count > 3 ? words[3] : scratch.path()).failure;
  fmt::print("{}, seed {}: {}\n", words[1], seed, failure.empty() ? "passed" : failure);
  return failure.empty() ? 0 : 1;
}
