// A Stream with an event loop of its own, which runs only while a caller waits, so that every wait
// can have a deadline.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "models/config.h"
#include "models/remote/stream.h"

namespace leash::models {

// What one connection to a model leaves for the next, which may be needed for every call.
struct Route {
  std::optional<boost::asio::ip::tcp::endpoint> address;  // That last took one.
  std::optional<boost::asio::ssl::context> tls;
};

class Socket {
 public:
  using ErrorCode = boost::system::error_code;
  using Address = boost::asio::ip::tcp::endpoint;
  // Empty until an operation has ended.
  using Outcome = std::optional<ErrorCode>;

  explicit Socket(const std::stop_token& stop);

  Result<> connect(const Config& config, Route& route);
  // The first step of that, once a name's addresses are known. Gives the one that took it.
  Result<Address> dial_any(std::vector<Address> addresses, std::string_view doing);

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

  Stream& stream() { return stream_; }

 private:
  Result<std::vector<Address>> resolve(const Url& url, std::string_view doing);
  // Gives up with `timed_out`, and leaves the socket fit for another try.
  Result<ErrorCode> dial(const Address& address, Duration patience, std::string_view doing);
  Result<> start_tls(const Config& config, Route& route);

  boost::asio::io_context events_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> never_out_of_work_{
      events_.get_executor()};
  std::stop_callback<std::function<void()>> on_stop_;
  Stream stream_{boost::asio::ip::tcp::socket(events_)};
  Duration timeout_{};
  std::chrono::steady_clock::time_point deadline_;
};

}  // namespace leash::models
