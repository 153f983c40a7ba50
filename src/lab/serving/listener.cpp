#include "lab/serving/listener.h"

#include <sys/socket.h>

#include <atomic>
#include <list>
#include <thread>

#include "lab/serving/connection.h"

namespace leash::lab {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Makes a blocked accept, read or write on `fd` fail when `stop` is requested.
auto break_on(const std::stop_token& stop, int fd) {
  return std::stop_callback(stop, [fd] { ::shutdown(fd, SHUT_RDWR); });
}

class ThreadedListener final : public Listener {
 public:
  ThreadedListener(std::uint16_t port, Session session)
      : session_(std::move(session)),
        acceptor_(context_, {asio::ip::address_v4::loopback(), port}),
        port_(acceptor_.local_endpoint().port()),
        thread_([this](const std::stop_token& stop) { accept(stop); }) {}

  [[nodiscard]] std::uint16_t port() const override { return port_; }

 private:
  struct Client {
    std::atomic<bool> ended = false;
    std::jthread thread;
  };

  void accept(const std::stop_token& stop) {
    const auto on_stop = break_on(stop, acceptor_.native_handle());
    std::list<Client> clients;
    while (!stop.stop_requested()) {
      boost::system::error_code error;
      tcp::socket socket = acceptor_.accept(error);
      if (error || socket.set_option(tcp::no_delay(true), error)) continue;
      clients.remove_if([](const Client& client) { return client.ended.load(); });
      Client& client = clients.emplace_back();
      client.thread = std::jthread([this, stop, &client, socket = std::move(socket)]() mutable {
        const auto on_close = break_on(stop, socket.native_handle());
        Connection connection{socket, stop};
        session_(connection);
        client.ended = true;
      });
    }
  }

  Session session_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::uint16_t port_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(std::uint16_t port, Session session) try {
  return std::make_unique<ThreadedListener>(port, std::move(session));
} catch (const boost::system::system_error& error) {
  return fail("cannot listen on port {}: {}", port, error.code().message());
}

}  // namespace leash::lab
