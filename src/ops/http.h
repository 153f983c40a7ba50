// As much HTTP as read-only pages need: a server of GET requests, and a client.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "io/disk/descriptor.h"
#include "io/net/address.h"
#include "units/units.h"

namespace leash::ops {

// A listening TCP socket. It may be opened before a fork, and served by one child after another.
struct Port {
  // Takes "host:port". Port 0 picks a free one.
  static Result<Port> open(const std::string& address);

  [[nodiscard]] std::string address() const { return io::to_string(bound); }

  io::Address bound;
  std::shared_ptr<const io::Descriptor> descriptor;
};

// Where a core is shared, a node's own threads come first.
inline constexpr int kWatchingNice = 10;
inline constexpr std::string_view kProtobuf = "application/x-protobuf";

struct HttpReply {
  unsigned status = 200;
  std::string body;
  std::string_view type = "text/plain; charset=utf-8";
  std::string location;
  // If set, it makes the real reply on another thread, so it may wait.
  std::function<HttpReply()> later;
};

// Takes a path and its query, undecoded.
using HttpHandler = std::function<HttpReply(std::string_view path, std::string_view query)>;

// Takes a host, with or without a port.
bool names_loopback(std::string_view host);

// Serves until the thread is destroyed. A slow client holds up no other.
[[nodiscard]] std::jthread serve_http(Port port, HttpHandler handler);

struct Question {
  std::string address;  // "host:port".
  std::string target;
};
// From all of a host's addresses. It is an Error if none gave status 200.
using Replies = Result<std::vector<std::string>>;

// Asks all at once. Names are looked up in the background, and only a new one is waited for, for
// `lookup_patience` at most.
std::vector<Replies> ask_every(const std::vector<Question>& questions, Duration patience,
                               Duration lookup_patience);
// Asks each address for the same `target`.
std::vector<Replies> get_every(const std::vector<std::string>& addresses, const std::string& target,
                               Duration patience, Duration lookup_patience);
// What get_every() last found for it, each as "ip:port". It never waits.
std::vector<std::string> known_addresses(const std::string& address);
// The first reply of each.
std::vector<Result<std::string>> get_all(const std::vector<std::string>& addresses,
                                         const std::string& target, Duration patience,
                                         Duration lookup_patience = {});

}  // namespace leash::ops
