// Serves the page of `leash desk` on loopback, and lets one tab at a time work the Console.
#pragma once

#include <memory>
#include <string>

#include "desk/console.h"

namespace leash::desk {

class Page {
 public:
  // `port` 0 picks a free one. It throws if the port is taken.
  Page(io::Loop& loop, Console& console, std::uint16_t port, double top_m_s);
  ~Page();

  // It ends in a secret, without which the page can do nothing.
  [[nodiscard]] std::string url() const;

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace leash::desk
