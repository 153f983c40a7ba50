#include "ops/http.h"

#include <sys/resource.h>
#include <unistd.h>

#include "io/net/tcp.h"

#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <list>

#include "base/try.h"
#include "io/net/names.h"

namespace leash::ops {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using io::tcp;

constexpr Duration kClientPatience = 10s;
constexpr Duration kAddressesLast = 1s;
constexpr std::size_t kMostClients = 64;
constexpr const char* kTooBusy = "Too many such pages are being made. Ask again.\n";
constexpr std::size_t kMostReplyBytes = 64 << 20;
constexpr const char* kContentPolicy = "default-src 'self'; img-src data:; frame-ancestors 'none'";

io::Names& shared_names() {
  static io::Names& names = *new io::Names(io::system_clock());
  return names;
}

std::string_view view_of(boost::beast::string_view text) { return {text.data(), text.size()}; }

// It gets one reply to one request.
struct Client {
  explicit Client(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

// One for each address of a host. They share `result`, in which any reply outweighs any error.
struct Get {
  Get(Replies& shared, asio::io_context& context) : result(shared), socket(context) {}

  auto then(auto next) {
    return [this, next](error_code error, auto...) {
      if (!error) return next();
      end(fail("{}", error.message()));
    };
  }

  void end(Result<std::string> outcome) {
    if (outcome) {
      if (!result) result = std::vector<std::string>();
      result->push_back(*std::move(outcome));
    } else if (!result) {
      result = tl::unexpected(outcome.error());
    }
  }

  void start(const io::Address& address, const std::string& target) {
    request = {http::verb::get, target, 11};
    request.set(http::field::host, io::to_string(address));
    parser.body_limit(kMostReplyBytes);
    const auto finish = then([this] {
      const unsigned status = parser.get().result_int();
      if (status != 200) return end(fail("it answered with status {}", status));
      end(std::move(parser.get().body()));
    });
    const auto read = then([this, finish] { http::async_read(socket, buffer, parser, finish); });
    const auto write = then([this, read] { http::async_write(socket, request, read); });
    socket.async_connect(io::endpoint_of(address), write);
  }

  Replies& result;
  tcp::socket socket;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response_parser<http::string_body> parser;
};

class HttpServer {
 public:
  HttpServer(bool on_loopback, HttpHandler handler)
      : on_loopback_(on_loopback), handler_(std::move(handler)) {}

  void serve(const std::shared_ptr<Client>& client) {
    clients_.remove_if([](const auto& other) { return other.expired(); });
    if (clients_.size() == kMostClients) {
      clients_.front().lock()->stream.close();
      clients_.pop_front();
    }
    clients_.push_back(client);
    client->stream.expires_after(kClientPatience);
    http::async_read(client->stream, client->buffer, client->request,
                     [this, client](error_code error, std::size_t) {
                       if (error) return;
                       HttpReply reply = guarded([&] { return reply_to(client->request); });
                       reply.later ? defer(client, reply.later) : send(client, std::move(reply));
                     });
  }

 private:
  // The node that this serves must outlive any fault in describing it.
  static HttpReply guarded(const std::function<HttpReply()>& make) try {
    return make();
  } catch (const std::exception& error) {
    return {500, fmt::format("This page could not be made: {}\n", error.what())};
  }

  void defer(const std::shared_ptr<Client>& client, const std::function<HttpReply()>& make) {
    helpers_.remove_if([](auto& one) { return one.wait_for(0s) == std::future_status::ready; });
    const auto help = [to = client, make, home = client->stream.get_executor()]() mutable {
      asio::post(home, std::bind_front(send, std::move(to), guarded(make)));
    };
    try {
      if (helpers_.size() == kMostClients) return send(client, {503, kTooBusy});
      helpers_.push_back(std::async(std::launch::async, help));
    } catch (const std::system_error&) {
      send(client, {503, kTooBusy});
    }
  }

  HttpReply reply_to(const http::request<http::empty_body>& request) const {
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {405, "Everything here is read-only.\n"};
    }
    // A web site can point its own name at 127.0.0.1, and then read what is served there.
    if (on_loopback_ && !names_loopback(view_of(request[http::field::host]))) {
      return {403, "This port is on loopback: ask for it as localhost or 127.0.0.1.\n"};
    }
    const std::string_view target = view_of(request.target());
    const std::size_t mark = target.find('?');
    return handler_(target.substr(0, mark), mark == target.npos ? "" : target.substr(mark + 1));
  }

  static void send(const std::shared_ptr<Client>& client, HttpReply reply) {
    http::response<http::string_body>& response = client->response;
    response.result(reply.status);
    response.set(http::field::content_type, std::string(reply.type));
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy", kContentPolicy);
    response.set("X-Content-Type-Options", "nosniff");
    response.keep_alive(false);
    response.content_length(reply.body.size());
    if (!reply.location.empty()) response.set(http::field::location, reply.location);
    if (client->request.method() != http::verb::head) response.body() = std::move(reply.body);
    http::async_write(client->stream, response, [client](error_code, std::size_t) {});
  }

  bool on_loopback_;
  HttpHandler handler_;
  std::list<std::weak_ptr<Client>> clients_;  // Oldest first.
  std::list<std::future<void>> helpers_;
};

}  // namespace

bool names_loopback(std::string_view host) {
  const auto split = io::split_address(host);
  const std::string name = split ? split->host : std::string(host);
  error_code no_address;
  return name == "localhost" || asio::ip::make_address(name, no_address).is_loopback();
}

Result<Port> Port::open(const std::string& address) try {
  io::Address bound = TRY(io::resolve_address(address));
  asio::io_context context;
  tcp::acceptor acceptor(context);
  io::listen(acceptor, bound);
  bound.port = acceptor.local_endpoint().port();
  return Port{bound, std::make_shared<io::Descriptor>(acceptor.release())};
} catch (const boost::system::system_error& error) {
  return fail("cannot serve HTTP on {}: {}", address, error.code().message());
}

std::jthread serve_http(Port port, HttpHandler handler) {
  return std::jthread(
      [port = std::move(port), handler = std::move(handler)](const std::stop_token& stop) {
        ::setpriority(PRIO_PROCESS, ::gettid(), kWatchingNice);
        const tcp::endpoint endpoint = io::endpoint_of(port.bound);
        asio::io_context context;
        HttpServer server(endpoint.address().is_loopback(), handler);
        tcp::acceptor acceptor(context, endpoint.protocol(), ::dup(port.descriptor->number()));
        io::accept_each(acceptor, [&](tcp::socket socket) {
          server.serve(std::make_shared<Client>(std::move(socket)));
        });
        const std::stop_callback on_stop(stop, [&] { context.stop(); });
        context.run();
      });
}

std::vector<Replies> ask_every(const std::vector<Question>& questions, Duration patience,
                               Duration lookup_patience) {
  io::Names& names = shared_names();
  for (const Question& question : questions) names.find(question.address, kAddressesLast);
  names.await_first_answers(lookup_patience);
  std::vector<Replies> results(questions.size(), fail("no answer within {} ms", patience / 1ms));
  asio::io_context context;
  std::list<Get> gets;
  for (std::size_t i = 0; i < questions.size(); ++i) {
    const io::Names::Found found = names.find(questions[i].address, kAddressesLast);
    if (found.addresses.empty()) {
      results[i] =
          fail("{}", found.trouble.empty() ? "its name is being looked up" : found.trouble);
    }
    for (const io::Address& address : found.addresses) {
      gets.emplace_back(results[i], context).start(address, questions[i].target);
    }
  }
  context.run_for(patience);
  return results;
}

std::vector<Replies> get_every(const std::vector<std::string>& addresses, const std::string& target,
                               Duration patience, Duration lookup_patience) {
  std::vector<Question> questions;
  questions.reserve(addresses.size());
  for (const std::string& address : addresses) questions.push_back({address, target});
  return ask_every(questions, patience, lookup_patience);
}

std::vector<std::string> known_addresses(const std::string& address) {
  const io::Names::Found found = shared_names().find(address, kAddressesLast);
  std::vector<std::string> texts;
  texts.reserve(found.addresses.size());
  for (const io::Address& one : found.addresses) texts.push_back(io::to_string(one));
  return texts;
}

std::vector<Result<std::string>> get_all(const std::vector<std::string>& addresses,
                                         const std::string& target, Duration patience,
                                         Duration lookup_patience) {
  std::vector<Result<std::string>> firsts;
  for (auto& replies : get_every(addresses, target, patience, lookup_patience)) {
    firsts.push_back(replies.map([](auto& all) { return std::move(all.front()); }));
  }
  return firsts;
}

}  // namespace leash::ops
