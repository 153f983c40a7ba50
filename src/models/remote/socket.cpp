#include "models/remote/socket.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/time.h"
#include "base/try.h"
#include "io/net/lookup.h"
#include "io/net/tcp.h"

namespace leash::models {

namespace asio = boost::asio;
using asio::ip::tcp;

namespace {

constexpr Duration kFirstPatience = 250ms;

Result<asio::ssl::context> tls_context(const Config& config) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  Socket::ErrorCode error;
  if (config.ca_file.empty()) {
    context.set_default_verify_paths(error);
  } else {
    context.load_verify_file(config.ca_file, error);
  }
  if (error) return fail("cannot load the certificates in model.ca_file: {}", error.message());
  return context;
}

}  // namespace

Socket::Socket(const std::stop_token& stop) : on_stop_(stop, [this] { events_.stop(); }) {}

Result<> Socket::connect(const Config& config, Route& route) {
  const std::string doing = "connecting to " + config.url.authority;
  if (!route.address || TRY(dial(*route.address, kFirstPatience, doing))) {
    std::vector addresses = TRY(resolve(config.url, doing));
    route.address = TRY(dial_any(std::move(addresses), doing));
  }
  ErrorCode ignored;  // If the connection is already gone, the first write will say so.
  stream_.tcp.set_option(tcp::no_delay(true), ignored);
  // While a call is awaited nothing is sent, so only a probe shows that the model's computer has
  // started again. A busy model's kernel still answers.
  stream_.tcp.set_option(tcp::socket::keep_alive(true), ignored);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    constexpr int kSeconds = 1;
    setsockopt(stream_.tcp.native_handle(), IPPROTO_TCP, option, &kSeconds, sizeof kSeconds);
  }
  return config.url.tls ? start_tls(config, route) : Result<>();
}

Result<std::vector<Socket::Address>> Socket::resolve(const Url& url, std::string_view doing) {
  // Shared, since the answer may be queued here after the wait has been given up.
  struct Found {
    Outcome outcome;
    io::Lookup::Answer answer;
  };
  const auto found = std::make_shared<Found>();
  const bool is_ipv6 = url.host.find(':') != std::string::npos;
  const std::string target = (is_ipv6 ? "[" + url.host + "]" : url.host) + ":" + url.port;
  const io::Lookup lookup(target, [&](const io::Lookup::Answer& answer) {
    asio::post(events_, [found, answer] { *found = {ErrorCode(), answer}; });
  });
  TRY(wait(found->outcome, doing));
  if (!found->answer) return fail("failed {}: {}", doing, found->answer.error().message);
  std::vector<Address> addresses(found->answer->size());
  std::ranges::transform(*found->answer, addresses.begin(), io::endpoint_of);
  return addresses;
}

Result<Socket::ErrorCode> Socket::dial(const Address& address, Duration patience,
                                       std::string_view doing) {
  ErrorCode ignored;
  stream_.tcp.close(ignored);
  Outcome outcome;
  stream_.tcp.async_connect(address, into(outcome));
  const auto until = std::min(deadline_, std::chrono::steady_clock::now() + patience);
  while (!outcome && events_.run_one_until(until) > 0) continue;
  if (outcome) return *outcome;
  stream_.tcp.close(ignored);
  const Result<> ended = wait(outcome, doing);
  if (!outcome) return tl::unexpected(ended.error());
  return ErrorCode(asio::error::timed_out);
}

// A silent address must not use up the time of the others, so each gets ever longer tries in turn.
Result<Socket::Address> Socket::dial_any(std::vector<Address> addresses, std::string_view doing) {
  ErrorCode error = asio::error::host_not_found;
  for (Duration patience = kFirstPatience; !addresses.empty(); patience *= 2) {
    std::vector<Address> silent;
    for (const Address& address : addresses) {
      error = TRY(dial(address, patience, doing));
      if (!error) return address;
      if (error == asio::error::timed_out) silent.push_back(address);
    }
    addresses = std::move(silent);
  }
  return fail("failed {}: {}", doing, error.message());
}

Result<> Socket::start_tls(const Config& config, Route& route) {
  // Reading the system's authorities takes longer than many a call.
  if (!route.tls) route.tls = TRY(tls_context(config));
  SSL* session = stream_.tls.emplace(stream_.tcp, *route.tls).native_handle();
  std::string host = config.url.host;
  SSL_set1_host(session, host.c_str());
  // RFC 6066 allows no address as a server's name.
  ErrorCode is_no_address;
  asio::ip::make_address(host, is_no_address);
  if (is_no_address) {
    SSL_ctrl(session, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host.data());
  }
  Result<> secured = run("starting TLS", [&](auto done) {
    stream_.tls->async_handshake(asio::ssl::stream_base::client, done);
  });
  if (const auto verdict = SSL_get_verify_result(session); verdict != X509_V_OK) {
    return fail("the certificate of {} is not trusted ({}): check model.url and model.ca_file",
                host, X509_verify_cert_error_string(verdict));
  }
  return secured.map_error([](const Error& why) {
    return Error{why.message + "; for a model without TLS, begin model.url with ws or http"};
  });
}

void Socket::expire_after(Duration timeout) {
  timeout_ = timeout;
  deadline_ = std::chrono::steady_clock::now() + timeout;
}

Result<> Socket::wait(const Outcome& outcome, std::string_view doing) {
  while (!outcome) {
    if (events_.run_one_until(deadline_) == 0) {
      return fail("gave up {} after {:g} s", doing, to_seconds(timeout_));
    }
  }
  if (*outcome) return fail("failed {}: {}", doing, outcome->message());
  return {};
}

}  // namespace leash::models
