#include "models/remote/socket.h"

#include <boost/asio/connect.hpp>

#include "base/time.h"

namespace leash::models {

namespace asio = boost::asio;
using asio::ip::tcp;

Socket::Socket(const std::stop_token& stop) : on_stop_(stop, [this] { events_.stop(); }) {}

Result<> Socket::connect(const Config& config) {
  const Url& url = config.url;
  const std::string doing = "connecting to " + url.authority;
  tcp::resolver resolver(events_);
  tcp::resolver::results_type addresses;
  Outcome resolved;
  resolver.async_resolve(url.host, url.port, [&](ErrorCode error, auto found) {
    resolved = error;
    addresses = std::move(found);
  });
  Result<> connected = wait(resolved, doing).and_then([&] {
    return run(doing, [&](auto done) { asio::async_connect(stream_.tcp, addresses, done); });
  });
  if (!connected) return connected;
  ErrorCode ignored;  // If the connection is already gone, the first write will say so.
  stream_.tcp.set_option(tcp::no_delay(true), ignored);
  return url.tls ? start_tls(config) : Result<>();
}

Result<> Socket::start_tls(const Config& config) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  ErrorCode error;
  if (config.ca_file.empty()) {
    context.set_default_verify_paths(error);
  } else {
    context.load_verify_file(config.ca_file, error);
  }
  if (error) return fail("cannot load the certificates in model.ca_file: {}", error.message());

  SSL* session = stream_.tls.emplace(stream_.tcp, context).native_handle();
  std::string host = config.url.host;
  SSL_set1_host(session, host.c_str());
  SSL_ctrl(session, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host.data());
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
