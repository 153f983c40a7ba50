// A pool of kept-alive connections to one host.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/loop.h"

namespace leash::peers {

class HttpClient {
 public:
  // Gets the body of a reply with status 200, or nothing.
  using Done = std::function<void(std::optional<std::string>)>;

  HttpClient(io::Loop& loop, const std::string& host, bool tls);
  ~HttpClient();

  // Never waits for an earlier request: it opens another connection, unless one is still opening.
  void post(std::uint16_t port, const char* path, std::string body, Done done);

 private:
  class Pool;
  std::unique_ptr<Pool> pool_;
};

}  // namespace leash::peers
