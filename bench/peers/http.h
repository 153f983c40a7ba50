// What both ends of a peer's connections share. A request's body is a wire::Request, and a reply's
// is a wire::Answer.
#pragma once

#include <sys/socket.h>

#include "models/remote/stream.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace leash::peers {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

struct Connection {
  explicit Connection(asio::io_context& context) : stream{tcp::socket(context)} {
    buffer.reserve(64 * 1024);
  }

  models::Stream stream;
  boost::beast::flat_buffer buffer;
  http::request<http::string_body> request;
  http::response<http::string_body> response;
};

inline tcp::endpoint loopback(std::uint16_t port) {
  return {asio::ip::address_v4::loopback(), port};
}

// Lets the run keep a port, without listening on it, while its server is dead.
inline const asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT> kSharePort(true);

}  // namespace leash::peers
