#include "ops/http.h"

#include <sys/resource.h>
#include <unistd.h>

// Asio 1.74 needs <utility> first.
#include <utility>
//
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <thread>

#include "io/address.h"

namespace leash::ops {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kClientPatience = 10s;
constexpr Duration kAcceptRetry = 100ms;
constexpr std::size_t kMostClients = 64;
constexpr std::size_t kMostReplyBytes = 64 << 20;
constexpr const char* kContentPolicy = "default-src 'self'; img-src data:; frame-ancestors 'none'";

std::string_view view_of(boost::beast::string_view text) { return {text.data(), text.size()}; }

Result<tcp::endpoint> endpoint_of(const std::string& text) {
  return io::resolve_address(text).map([](const io::Address& address) {
    const asio::ip::address_v6 ip(address.ip);
    if (!ip.is_v4_mapped()) return tcp::endpoint(ip, address.port);
    return tcp::endpoint(asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port);
  });
}

// A web site can point its own name at 127.0.0.1, and then read what is served there.
bool names_loopback(std::string_view host) {
  const auto split = io::split_address(host);
  const std::string name = split ? split->host : std::string(host);
  error_code no_address;
  return name == "localhost" || asio::ip::make_address(name, no_address).is_loopback();
}

// One request and its reply.
struct Exchange {
  explicit Exchange(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

class Call {
 public:
  Call(asio::io_context& context, Result<std::string>& result)
      : stream_(context), result_(result) {}

  void start(const tcp::endpoint& endpoint, const std::string& host, const std::string& target) {
    request_ = {http::verb::get, target, 11};
    request_.set(http::field::host, host);
    parser_.body_limit(kMostReplyBytes);
    stream_.async_connect(endpoint, then([this] {
                            http::async_write(stream_, request_, then([this] {
                                                http::async_read(stream_, buffer_, parser_,
                                                                 then([this] { finish(); }));
                                              }));
                          }));
  }

 private:
  struct Then {
    Call& call;
    std::function<void()> next;

    void operator()(error_code error, std::size_t /*bytes*/ = 0) const {
      if (!error) return next();
      call.result_ = fail("{}", error.message());
    }
  };

  Then then(std::function<void()> next) { return {*this, std::move(next)}; }

  void finish() {
    result_ = std::move(parser_.get().body());
    if (const unsigned status = parser_.get().result_int(); status != 200) {
      result_ = fail("it answered with status {}", status);
    }
  }

  boost::beast::tcp_stream stream_;
  boost::beast::flat_buffer buffer_;
  http::request<http::empty_body> request_;
  http::response_parser<http::string_body> parser_;
  Result<std::string>& result_;
};

}  // namespace

Result<Port> Port::open(const std::string& address) try {
  return endpoint_of(address).map([](const tcp::endpoint& endpoint) {
    asio::io_context context;
    tcp::acceptor acceptor(context, endpoint);
    Port port;
    port.address_ = (std::ostringstream() << acceptor.local_endpoint()).str();
    port.descriptor_ = std::shared_ptr<int>(new int(acceptor.release()), [](const int* descriptor) {
      ::close(*descriptor);
      delete descriptor;
    });
    return port;
  });
} catch (const boost::system::system_error& error) {
  return fail("cannot serve HTTP on {}: {}", address, error.code().message());
}

class HttpServer::State {
 public:
  State(int descriptor, const tcp::endpoint& endpoint, Handler handler)
      : handler_(std::move(handler)),
        loopback_(endpoint.address().is_loopback()),
        acceptor_(context_, endpoint.protocol(), ::dup(descriptor)) {
    accept();
    thread_ = std::jthread([this] {
      ::setpriority(PRIO_PROCESS, ::gettid(), kWatchingNice);
      context_.run();
    });
  }
  ~State() { context_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) {
        serve(std::make_shared<Exchange>(std::move(socket)));
        return accept();
      }
      retry_.expires_after(kAcceptRetry);
      retry_.async_wait([this](error_code) { accept(); });
    });
  }

  void serve(const std::shared_ptr<Exchange>& exchange) {
    clients_.remove_if([](const auto& client) { return client.expired(); });
    if (clients_.size() == kMostClients) {
      clients_.front().lock()->stream.close();
      clients_.pop_front();
    }
    clients_.push_back(exchange);
    exchange->stream.expires_after(kClientPatience);
    http::async_read(exchange->stream, exchange->buffer, exchange->request,
                     [this, exchange](error_code error, std::size_t) {
                       if (error) return;
                       exchange->response = respond(exchange->request);
                       http::async_write(exchange->stream, exchange->response,
                                         [exchange](error_code, std::size_t) {});
                     });
  }

  Reply reply_to(const http::request<http::empty_body>& request) const {
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {405, "Everything here is read-only.\n"};
    }
    if (loopback_ && !names_loopback(view_of(request[http::field::host]))) {
      return {403, "This port is on loopback: ask for it as localhost or 127.0.0.1.\n"};
    }
    const std::string_view target = view_of(request.target());
    const std::size_t mark = target.find('?');
    return handler_(target.substr(0, mark), mark == target.npos ? "" : target.substr(mark + 1));
  }

  http::response<http::string_body> respond(const http::request<http::empty_body>& request) const {
    Reply reply = reply_to(request);
    http::response<http::string_body> response;
    response.result(reply.status);
    response.set(http::field::content_type, std::string(reply.type));
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy", kContentPolicy);
    response.set("X-Content-Type-Options", "nosniff");
    response.keep_alive(false);
    response.content_length(reply.body.size());
    if (request.method() != http::verb::head) response.body() = std::move(reply.body);
    return response;
  }

  Handler handler_;
  bool loopback_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_{context_};
  std::list<std::weak_ptr<Exchange>> clients_;  // Oldest first.
  std::jthread thread_;
};

HttpServer::HttpServer(const Port& port, Handler handler)
    : state_(std::make_unique<State>(*port.descriptor_, endpoint_of(port.address_).value(),
                                     std::move(handler))) {}

HttpServer::~HttpServer() = default;

std::vector<Result<std::string>> get_all(const std::vector<std::string>& addresses,
                                         const std::string& target, Duration patience) {
  std::vector<Result<std::string>> results(addresses.size(),
                                           fail("no answer within {} ms", patience / 1ms));
  asio::io_context context;
  std::list<Call> calls;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    if (const auto endpoint = endpoint_of(addresses[i])) {
      const std::string host = (std::ostringstream() << *endpoint).str();
      calls.emplace_back(context, results[i]).start(*endpoint, host, target);
    } else {
      results[i] = tl::unexpected(endpoint.error());
    }
  }
  context.run_for(patience);
  return results;
}

}  // namespace leash::ops
