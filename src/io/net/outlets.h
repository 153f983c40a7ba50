// A node's sockets, as one: a socket for each of its interfaces, and new ones for dials that get no
// reply.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/net/socket.h"

namespace leash::io {

// Resolves `address` and listens there. Robots and servers can pass "[::]:0". With `interfaces`,
// whose port must be 0, packets leave by the one that their outlet stands for, whatever the routes
// prefer. An interface need not exist yet.
Result<std::unique_ptr<Socket>> open_outlets(Loop& loop, std::string_view address,
                                             std::vector<std::string> interfaces = {});

}  // namespace leash::io
