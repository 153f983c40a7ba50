// A Desk on a real socket, under an operator's key.
#pragma once

#include <memory>
#include <string>

#include "control_room/access.h"
#include "desk/desk.h"
#include "io/net/secure_network.h"

namespace leash::desk {

// All of it belongs to the thread that runs `loop`.
class Console {
 public:
  Console(io::Loop& loop, const control_room::Access& access);
  ~Console() { desk_.hang_up(); }

  // Calls `act` with the time and the Desk.
  auto use(const auto& act) {
    const Rescheduler afterward(&network_);
    return act(loop_.clock().now(), desk_);
  }
  // As the Desk's, with what the network knows of a relay's silence, such as a key that it refused.
  [[nodiscard]] View view() const;
  [[nodiscard]] auto queue() const { return desk_.queue(loop_.clock().now()); }

 private:
  struct Reschedule {
    void operator()(io::SecureNetwork* network) const { network->reschedule(); }
  };
  using Rescheduler = std::unique_ptr<io::SecureNetwork, Reschedule>;

  io::Loop& loop_;
  std::string warning_;
  const std::unique_ptr<io::Socket> socket_;
  io::SecureNetwork network_;
  Desk desk_;
};

}  // namespace leash::desk
