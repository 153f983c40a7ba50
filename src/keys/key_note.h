// What a robot or server remembers of its key, so that an older copy is known for one after a
// restart. Only a stolen relay might still take that.
//
// The note is KEY.taken, beside the key or in $STATE_DIRECTORY, and holds no secret.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "io/warnings.h"
#include "keys/keys.h"
#include "keys/note_writer.h"
#include "wire/network.h"

namespace leash::io {

// Refuses a key that is older than one of the same name that a relay has taken: by the note, or
// by `proven_generation`, which a running node knows even if it can write no note.
Result<> check_not_superseded(const std::filesystem::path& key_file, const wire::Identity& key,
                              std::uint32_t proven_generation,
                              const std::filesystem::path& folder = state_folder());

struct TakenKey;

class KeyNoter {
 public:
  // A first key needs no note, and nor does one that has its note.
  static Result<> check_writable(const std::filesystem::path& key_file, const wire::Identity& key);

  KeyNoter(const std::filesystem::path& key_file, Warn warn);

  // A relay has taken this key. The note is written on another thread, which also warns.
  void operator()(const wire::Identity& key);

 private:
  std::shared_ptr<NoteWriter<TakenKey>> writer_;
};

struct TakenSpare;

// Likewise, KEY.spare names the newest of an estate's secrets that a hub has proved to have.
class SpareNoter {
 public:
  // 0 if there is no note.
  static Result<std::uint32_t> read(const std::filesystem::path& key_file);
  static Result<> check_writable(const std::filesystem::path& key_file);

  SpareNoter(const std::filesystem::path& key_file, Warn warn);

  void operator()(const NodeKey& key) const;

 private:
  std::shared_ptr<NoteWriter<TakenSpare>> writer_;
};

}  // namespace leash::io
