// What a server remembers of the keys that were withdrawn, so that after a restart it can still
// tell a relay that was restored from a backup. See withdrawals.h.
//
// The note is KEY.withdrawn, beside the key or in $STATE_DIRECTORY, and holds no secret. A server
// that sites share has a KEY.withdrawn.SITE for each.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "io/warnings.h"
#include "keys/note_writer.h"
#include "keys/withdrawals.h"

namespace leash::io {

// One thread uses it. Its destructor waits for the last write.
class WithdrawalNote {
 public:
  static Result<> check_writable(const std::filesystem::path& key_file);

  WithdrawalNote(const std::filesystem::path& key_file, Warn warn, const std::string& site = {});

  // Empty if there is none, or it is damaged. As in a running server, a list that came under
  // another secret has lost its rank.
  [[nodiscard]] WithdrawalList read(std::uint32_t secret_id) const;
  // It is written on another thread, which also warns. A list that revokes nothing is left out.
  void write(std::uint32_t secret_id, const WithdrawalList& list);
  [[nodiscard]] bool is_saved() const { return writer_.is_saved(); }

 private:
  struct Mark {
    std::uint32_t secret_id = 0;  // Of the key under which the list came.
    WithdrawalList list;
    bool damaged = false;

    static Result<Mark> load(const std::filesystem::path& file);
    [[nodiscard]] std::string text() const;
    [[nodiscard]] Mark raised_to(const Mark& given) const;
    bool operator==(const Mark&) const = default;
  };

  HighWaterMark<Mark> note_;
  Warn warn_;
  NoteWriter<Mark> writer_{note_.file(), warn_};
};

}  // namespace leash::io
