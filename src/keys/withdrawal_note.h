// What a server remembers of the keys that were withdrawn, so that after a restart it can still
// tell a relay that was restored from a backup. See withdrawals.h.
//
// The note is KEY.withdrawn, beside the key or in $STATE_DIRECTORY, and holds no secret.
#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <string>

#include "io/warnings.h"
#include "keys/withdrawals.h"

namespace leash::io {

// One thread uses it. Its destructor waits for the last write.
class WithdrawalNote {
 public:
  WithdrawalNote(const std::filesystem::path& key_file, Warn warn);

  // Empty if there is none, or it is damaged. As in a running server, a list that came under
  // another secret has lost its rank.
  [[nodiscard]] WithdrawalList read(std::uint32_t secret_id) const;
  // It is written on another thread, which also warns. A list that revokes nothing is left out.
  void write(std::uint32_t secret_id, const WithdrawalList& list);

 private:
  std::optional<std::string> take_waiting();

  std::filesystem::path file_;
  Warn warn_;
  std::mutex mutex_;
  std::optional<std::string> waiting_;
  bool is_writing_ = false;
  std::future<void> writer_;  // Last, so that it ends first.
};

}  // namespace leash::io
