// The robot's way to its archive.
#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "keys/keys.h"
#include "retention/transfer.h"

namespace leash::retention {

class ArchiveLink {
 public:
  virtual ~ArchiveLink() = default;

  // Blocks. A refusal is an error too. After any error the ArchiveLink must be used no more.
  virtual Result<Reply::Kind> ask(const Request& request) = 0;
  [[nodiscard]] virtual bool has_failed() const { return false; }
};

// Connects on the first ask(), and sends at most `bytes_per_s`. A stop ends any wait at once.
std::unique_ptr<ArchiveLink> make_link(std::string address, const io::NodeKey& key,
                                       double bytes_per_s, const std::stop_token& stop);

}  // namespace leash::retention
