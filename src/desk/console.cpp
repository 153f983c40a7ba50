#include "desk/console.h"

#include "host/entropy.h"

namespace leash::desk {

Console::Console(io::Loop& loop, const control_room::Access& access)
    : loop_(loop),
      socket_(or_throw(io::open_udp(loop, "[::]:0"))),
      network_(loop, *socket_, access.key,
               [this](const std::string& warning) { warning_ = warning; }),
      desk_(access.key.claim.identity.name, access.seeds, network_, host::entropy(),
            [&loop] { return loop.clock().wall(); }) {
  network_.drive(desk_);
}

View Console::view() const {
  View view = desk_.view(loop_.clock().now());
  if (view.is_heard || !view.mistake.empty() || warning_.empty()) return view;
  view.obstacle += "; " + warning_;
  if (network_.stats().unwelcome > 0 && network_.stats().handshakes == 0) view.mistake = warning_;
  return view;
}

}  // namespace leash::desk
