#include "keys/withdrawal_note.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "base/random.h"
#include "io/replace_file.h"
#include "keys/keyring_notes.h"

namespace leash::io {
namespace {

// A server cannot check a list's seals, and a damaged one would keep out the true one of its rank.
std::string text_of(std::uint32_t secret_id, const WithdrawalList& list) {
  const std::string body =
      fmt::format("{:x} {:x} {:x}\n{}", secret_id, list.id, list.rank, list.sealed);
  return fmt::format("{:x} {}", stable_hash(body), body);
}

}  // namespace

WithdrawalNote::WithdrawalNote(const std::filesystem::path& key_file, Warn warn)
    : file_(notes_on(key_file, ".withdrawn")), warn_(std::move(warn)) {}

WithdrawalList WithdrawalNote::read(std::uint32_t secret_id) const {
  if (std::error_code error; !std::filesystem::exists(file_, error)) return {};
  const std::string text = (std::ostringstream() << std::ifstream(file_).rdbuf()).str();
  std::uint64_t hash = 0;
  std::uint32_t noted_under = 0;
  WithdrawalList list{.sealed = text.substr(text.find('\n') + 1)};
  std::istringstream(text) >> std::hex >> hash >> noted_under >> list.id >> list.rank;
  if (text != text_of(noted_under, list)) {
    warn_(file_.string() + " cannot be read, so this server has to hear it from a relay again");
    return {};
  }
  if (noted_under != secret_id) list.rank = 0;
  return list;
}

void WithdrawalNote::write(std::uint32_t secret_id, const WithdrawalList& list) {
  if (!list.revokes_any()) return;
  {
    const std::lock_guard guard(mutex_);
    waiting_ = text_of(secret_id, list);
    if (std::exchange(is_writing_, true)) return;
  }
  writer_ = std::async(std::launch::async, [this] {
    while (const std::optional<std::string> text = take_waiting()) {
      if (const Result<> saved = replace_file(file_, *text, Readers::kEveryone); !saved) {
        warn_(saved.error().message +
              ". After a restart this server could not tell a restored relay of withdrawn keys; "
              "set STATE_DIRECTORY to a folder that it may write");
      }
    }
  });
}

std::optional<std::string> WithdrawalNote::take_waiting() {
  const std::lock_guard guard(mutex_);
  is_writing_ = waiting_.has_value();
  return std::exchange(waiting_, std::nullopt);
}

}  // namespace leash::io
