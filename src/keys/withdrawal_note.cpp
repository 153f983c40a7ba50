#include "keys/withdrawal_note.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "base/random.h"

namespace leash::io {
namespace {

constexpr std::string_view kSuffix = ".withdrawn";

}  // namespace

// A server cannot check a list's seals, and a damaged one would keep out the true one of its rank.
std::string WithdrawalNote::Mark::text() const {
  const std::string body =
      fmt::format("{:x} {:x} {:x}\n{}", secret_id, list.id, list.rank, list.sealed);
  return fmt::format("{:x} {}", stable_hash(body), body);
}

Result<WithdrawalNote::Mark> WithdrawalNote::Mark::load(const std::filesystem::path& file) {
  const std::string text = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  std::uint64_t hash = 0;
  Mark noted{.list = {.sealed = text.substr(text.find('\n') + 1)}};
  std::istringstream(text) >> std::hex >> hash >> noted.secret_id >> noted.list.id >>
      noted.list.rank;
  return text == noted.text() ? noted : Mark{.damaged = true};
}

WithdrawalNote::Mark WithdrawalNote::Mark::raised_to(const Mark& given) const {
  return given.secret_id == secret_id && given.list.rank <= list.rank ? *this : given;
}

Result<> WithdrawalNote::check_writable(const std::filesystem::path& key_file) {
  return check_notes_writable(notes_on(key_file, kSuffix));
}

WithdrawalNote::WithdrawalNote(const std::filesystem::path& key_file, Warn warn,
                               const std::string& site)
    : note_(notes_on(key_file, fmt::format("{}{}{}", kSuffix, site.empty() ? "" : ".", site))),
      warn_(std::move(warn)) {}

WithdrawalList WithdrawalNote::read(std::uint32_t secret_id) const {
  Mark noted = note_.read().value();
  if (noted.damaged) {
    warn_(note_.file().string() +
          " cannot be read, so this node has to hear it from a relay again");
  }
  if (noted.secret_id != secret_id) noted.list.rank = 0;
  return noted.list;
}

void WithdrawalNote::write(std::uint32_t secret_id, const WithdrawalList& list) {
  if (list.revokes_any()) writer_.raise({secret_id, list});
}

}  // namespace leash::io
