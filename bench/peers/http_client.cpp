#include "http_client.h"

#include <list>

#include "http.h"

namespace leash::peers {

class HttpClient::Pool {
 public:
  Pool(io::Loop& loop, const std::string& host, bool tls)
      : context_(loop.context()), host_(asio::ip::make_address(host)) {
    if (tls) tls_.emplace(asio::ssl::context::tls_client);
  }

  void post(std::uint16_t port, const char* path, std::string body, Done done) {
    const auto idle = std::ranges::find(idle_, port, [](const auto& call) { return call->port; });
    const bool reused = idle != idle_.end();
    // Opening more connections to a busy proxy would only bury it in handshakes.
    if (!reused && opening_ > 0) return done(std::nullopt);
    opening_ += reused ? 0 : 1;
    const CallPtr call = reused ? *idle : std::make_shared<Call>(context_, port);
    if (reused) idle_.erase(idle);
    call->done = std::move(done);
    call->connection.request = {http::verb::post, path, 11, std::move(body)};
    call->connection.request.set(http::field::host, "pool");
    call->connection.request.prepare_payload();
    reused ? exchange(call) : connect(call);
  }

 private:
  static constexpr std::size_t kMaxIdle = 16;

  struct Call {
    Call(asio::io_context& context, std::uint16_t to) : connection(context), port(to) {}

    Connection connection;
    std::uint16_t port;
    Done done;
    bool opening = true;
  };
  using CallPtr = std::shared_ptr<Call>;

  void note_opened(Call& call) { opening_ -= std::exchange(call.opening, false) ? 1 : 0; }

  // A completion handler that goes on to `next`, or ends the call on an error.
  auto then(const CallPtr& call, void (Pool::*next)(const CallPtr&)) {
    return [this, call, next](error_code error, auto...) {
      if (error || next == &Pool::exchange) note_opened(*call);
      error ? call->done(std::nullopt) : (this->*next)(call);
    };
  }

  void connect(const CallPtr& call) {
    call->connection.stream.tcp.async_connect({host_, call->port}, then(call, &Pool::secure));
  }

  void secure(const CallPtr& call) {
    models::Stream& stream = call->connection.stream;
    error_code ignored;
    stream.tcp.set_option(tcp::no_delay(true), ignored);
    if (!tls_) return then(call, &Pool::exchange)({});
    stream.tls.emplace(stream.tcp, *tls_)
        .async_handshake(asio::ssl::stream_base::client, then(call, &Pool::exchange));
  }

  void exchange(const CallPtr& call) {
    http::async_write(call->connection.stream, call->connection.request, then(call, &Pool::read));
  }

  void read(const CallPtr& call) {
    Connection& connection = call->connection;
    connection.response = {};
    http::async_read(connection.stream, connection.buffer, connection.response,
                     then(call, &Pool::finish));
  }

  void finish(const CallPtr& call) {
    auto& response = call->connection.response;
    if (response.keep_alive()) idle_.push_front(call);
    if (idle_.size() > kMaxIdle) idle_.pop_back();
    const bool ok = response.result() == http::status::ok;
    call->done(ok ? std::optional(std::move(response.body())) : std::nullopt);
  }

  asio::io_context& context_;
  asio::ip::address host_;
  std::optional<asio::ssl::context> tls_;
  std::list<CallPtr> idle_;
  int opening_ = 0;
};

HttpClient::HttpClient(io::Loop& loop, const std::string& host, bool tls)
    : pool_(std::make_unique<Pool>(loop, host, tls)) {}
HttpClient::~HttpClient() = default;

void HttpClient::post(std::uint16_t port, const char* path, std::string body, Done done) {
  pool_->post(port, path, std::move(body), std::move(done));
}

}  // namespace leash::peers
