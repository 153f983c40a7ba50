// A TCP port on loopback, with a thread for each connection.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/result.h"

namespace leash::lab {

struct Connection;  // In lab/serving/connection.h, because Asio is slow to compile.

// Talks to one client with blocking calls. The connection closes when it returns.
using Session = std::function<void(Connection&)>;

class Listener {
 public:
  // Port 0 picks a free one.
  static Result<std::unique_ptr<Listener>> open(std::uint16_t port, Session session);
  // Breaks every connection and waits for its session.
  virtual ~Listener() = default;

  [[nodiscard]] virtual std::uint16_t port() const = 0;
};

}  // namespace leash::lab
