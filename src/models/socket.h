// A TCP connection, with or without TLS, that Beast can read and write. It has an event loop of
// its own, which runs only while a caller waits, so that every wait can have a deadline.
#pragma once

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <chrono>
#include <functional>
#include <optional>
#include <stop_token>

#include "models/config.h"

namespace leash::models {

class Socket {
 public:
  using executor_type = boost::asio::io_context::executor_type;
  using ErrorCode = boost::system::error_code;
  // Empty until an operation has ended.
  using Outcome = std::optional<ErrorCode>;

  explicit Socket(const std::stop_token& stop);

  Result<> connect(const Config& config);

  // Bounds all the waits that follow, together.
  void expire_after(Duration timeout);

  // A completion handler that fills `outcome`.
  static auto into(Outcome& outcome) {
    return [&outcome](ErrorCode error, const auto&...) { outcome = error; };
  }
  // After a failure the operation may still be pending: the Socket must not be used again.
  Result<> wait(const Outcome& outcome, std::string_view doing);
  // Calls start(handler) and waits for that handler.
  template <typename Start>
  Result<> run(std::string_view doing, Start start) {
    Outcome outcome;
    start(into(outcome));
    return wait(outcome, doing);
  }
  // Does what can be done without waiting.
  void poll() { events_.poll(); }

  // What Beast asks of a stream.
  executor_type get_executor() { return events_.get_executor(); }
  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    tcp_.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    tcp_.async_write_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, Socket& socket, Handler&& handler) {
    boost::beast::websocket::async_teardown(role, socket.tcp_, std::forward<Handler>(handler));
  }
  friend void beast_close_socket(Socket& socket) {
    ErrorCode ignored;
    socket.tcp_.close(ignored);
  }

 private:
  Result<> start_tls(const Config& config);

  boost::asio::io_context events_{1};
  boost::asio::executor_work_guard<executor_type> never_out_of_work_{events_.get_executor()};
  std::stop_callback<std::function<void()>> on_stop_;
  boost::asio::ip::tcp::socket tcp_{events_};
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_;
  Duration timeout_{};
  std::chrono::steady_clock::time_point deadline_;
};

}  // namespace leash::models
