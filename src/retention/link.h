// The robot's way to its archive.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "keys/keys.h"
#include "retention/transfer.h"

namespace leash::retention {

class ArchiveLink {
 public:
  virtual ~ArchiveLink() = default;

  // Blocks. A refusal is an error too. After any error the ArchiveLink must be used no more.
  virtual Result<Reply::Kind> ask(const Request& request) = 0;
  [[nodiscard]] virtual bool has_failed() const { return false; }
  // Of those that were no refusal. Empty before the first.
  [[nodiscard]] virtual Reply last_reply() const { return {}; }
};

// Calls `on_unlisted` for each of `files` that the archive does not list at that size, until that
// returns false. One question covers hundreds of files, if none is amiss.
Result<bool> find_unlisted(ArchiveLink& archive, std::span<const io::FileInfo> files,
                           const std::function<Result<bool>(const io::FileInfo&)>& on_unlisted);

// Connects on the first ask(), and sends at most `bytes_per_s`. A stop ends any wait at once.
// `patience` is for each reply. If the routes' own way gets no answer, it tries `interfaces`.
std::unique_ptr<ArchiveLink> make_link(std::string address, const io::NodeKey& key,
                                       double bytes_per_s, const std::stop_token& stop,
                                       Duration patience = kMessageWithin,
                                       std::vector<std::string> interfaces = {});

}  // namespace leash::retention
