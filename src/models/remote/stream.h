// A TCP connection, with or without TLS, that Beast can read and write.
#pragma once

#include <utility>  // Asio 1.74 needs it first.

#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <optional>

namespace leash::models {

// It must stay where it is once `tls` is set.
struct Stream {
  using executor_type = boost::asio::ip::tcp::socket::executor_type;

  executor_type get_executor() { return tcp.get_executor(); }
  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    // A server that writes a header and then a body, with Nagle's algorithm on, holds the body
    // until the header is acknowledged, which Linux puts off for 40 ms. This lapses by itself.
    const int on = 1;
    setsockopt(tcp.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof(on));
    if (tls) return tls->async_read_some(buffers, std::forward<Handler>(handler));
    tcp.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls) return tls->async_write_some(buffers, std::forward<Handler>(handler));
    tcp.async_write_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, Stream& stream, Handler&& handler) {
    boost::beast::websocket::async_teardown(role, stream.tcp, std::forward<Handler>(handler));
  }
  friend void beast_close_socket(Stream& stream) {
    boost::system::error_code ignored;
    stream.tcp.close(ignored);
  }

  boost::asio::ip::tcp::socket tcp;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls;
};

}  // namespace leash::models
