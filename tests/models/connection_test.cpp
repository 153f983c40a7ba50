// Certificates, API keys and request ids, against servers that share no code with the adapters.
#include "lab/serving/connection.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <atomic>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <filesystem>
#include <fstream>

#include "lab/serving/listener.h"
#include "models/client.h"
#include "models/formats/openpi_format.h"
#include "models/helpers.h"
#include "models/remote/socket.h"

namespace leash::models {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Stream = asio::ssl::stream<asio::ip::tcp::socket&>;
using Request = http::request<http::string_body>;
using testing::HasSubstr;

class SecureModel : public testing::Test {
 protected:
  SecureModel() {
    std::filesystem::create_directories(folder_);
    certify_loopback();
    SSL_CTX_set_client_hello_cb(
        tls_.native_handle(),
        [](SSL* session, int*, void* test) {
          const unsigned char* name = nullptr;
          std::size_t size = 0;
          static_cast<SecureModel*>(test)->named_handshakes_ +=
              SSL_client_hello_get0_ext(session, TLSEXT_TYPE_server_name, &name, &size);
          return SSL_CLIENT_HELLO_SUCCESS;
        },
        this);
    // As Notepad saves it.
    std::ofstream(folder_ / "key") << "\xEF\xBB\xBFsesame\r\n";
    listener_ = lab::Listener::open(0, [this](lab::Connection& client) { talk(client); }).value();
  }
  ~SecureModel() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] Config config_for(std::string_view scheme_and_host,
                                  std::string_view model = "nav") const {
    return parse_config(fmt::format("url = '{0}:{1}/v2/models/{2}'\nversion = 'v'\n"
                                    "cannot_name = ['request', 'version']\n"
                                    "ca_file = '{3}/ca.pem'\napi_key_file = '{3}/key'",
                                    scheme_and_host, listener_->port(), model, folder_.string()))
        .value();
  }

  std::atomic<int> named_handshakes_ = 0;

 private:
  void certify_loopback() {
    const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                        EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    const std::shared_ptr<X509_EXTENSION> names(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "IP:127.0.0.1"),
        X509_EXTENSION_free);
    X509_set_version(certificate.get(), X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
    X509_add_ext(certificate.get(), names.get(), -1);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    SSL_CTX_use_certificate(tls_.native_handle(), certificate.get());
    SSL_CTX_use_PrivateKey(tls_.native_handle(), key.get());
    const std::shared_ptr<BIO> file(BIO_new_file((folder_ / "ca.pem").c_str(), "w"), BIO_free);
    PEM_write_bio_X509(file.get(), certificate.get());
  }

  static void talk_openpi(Stream& stream, const Request& upgrade) {
    beast::websocket::stream<Stream&, false> socket(stream);
    socket.accept(upgrade);
    socket.binary(true);
    socket.write(asio::buffer("\x80", 1));
    for (beast::flat_buffer request; socket.read(request) > 0;) {
      socket.write(asio::buffer(openpi::pack({actions({1, 2}, {0.5, 0})})));
    }
  }

  static std::string id_in(const Request& request) {
    const std::string_view key = R"("id":")";
    const std::size_t start = request.body().find(key);
    if (start == std::string::npos) return "";
    const std::string rest = request.body().substr(start + key.size());
    return rest.substr(0, rest.find('"'));
  }

  void talk(lab::Connection& client) try {
    Stream stream(client.socket, tls_);
    stream.handshake(asio::ssl::stream_base::server);
    for (beast::flat_buffer buffer;;) {
      Request request;
      http::read(stream, buffer, request);
      const bool upgrade = beast::websocket::is_upgrade(request);
      const bool wants_bearer = !upgrade || request.target().ends_with("vllm");
      const bool known = request[http::field::authorization] ==
                         (wants_bearer ? "Bearer sesame" : "Api-Key sesame");
      if (upgrade && known) return talk_openpi(stream, request);
      http::response<http::string_body> response(
          known ? http::status::ok : http::status::unauthorized, 11,
          fmt::format(R"({{"id": "{}", "outputs": [{{"name": "actions", "datatype": "FP32",
                           "shape": [1, 2], "data": [0.5, 0]}}]}})",
                      request.target().starts_with("/v2/models/muddled") ? "99" : id_in(request)));
      response.prepare_payload();
      http::write(stream, response);
    }
  } catch (const boost::system::system_error&) {
    // The client has gone.
  }

  const std::filesystem::path folder_ = testing::TempDir() + fmt::format("leash-tls-{}", getpid());
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  std::unique_ptr<lab::Listener> listener_;
};

TEST_F(SecureModel, AnswersOverTlsOnlyWithTheKey) {
  for (const char* url : {"wss://127.0.0.1", "https://127.0.0.1"}) {
    Config config = config_for(url);
    EXPECT_EQ(error_of(check(config)), "no error");
    const std::string right = config.api_key();
    std::ofstream(config.api_key_file) << "other";
    EXPECT_THAT(error_of(check(config)), HasSubstr("status 401"));
    config = config_for(url);
    std::ofstream(config.api_key_file) << right;
    EXPECT_EQ(error_of(check(config)), "no error") << "a renewed key is read again";
  }
}

TEST_F(SecureModel, GetsABearerTokenIfTheKeysFileSaysSo) {
  const Config config = config_for("wss://127.0.0.1", "vllm");
  EXPECT_THAT(error_of(check(config)), HasSubstr("write Bearer before the key"));
  std::ofstream(config.api_key_file) << "\xEF\xBB\xBF"
                                        "Bearer  sesame\r\n";
  EXPECT_EQ(error_of(check(config)), "no error");
  EXPECT_EQ(error_of(check(config_for("https://127.0.0.1"))), "no error");
  EXPECT_EQ(config.api_key(), "sesame");
}

TEST_F(SecureModel, IsNotTrustedWithoutItsAuthorityOrUnderAnotherName) {
  Config config = config_for("wss://127.0.0.1");
  config.ca_file.clear();
  EXPECT_THAT(error_of(check(config)), HasSubstr("is not trusted"));
  EXPECT_THAT(error_of(check(config_for("https://localhost"))), HasSubstr("mismatch"));
}

TEST_F(SecureModel, IsSentAServerNameButNeverAnAddressAsOne) {
  EXPECT_TRUE(check(config_for("https://127.0.0.1")));
  EXPECT_EQ(named_handshakes_, 0);
  EXPECT_FALSE(check(config_for("https://localhost")));
  EXPECT_EQ(named_handshakes_, 1);
}

TEST_F(SecureModel, AReplyWithAnotherRequestsIdIsRefused) {
  EXPECT_THAT(error_of(check(config_for("https://127.0.0.1", "muddled"))),
              HasSubstr(R"(the reply has the id "99")"));
}

TEST_F(SecureModel, ReadsItsAuthoritiesOnceForManyConnections) {
  const Config config = config_for("wss://127.0.0.1");
  const auto client = make_client(config, {});
  ASSERT_TRUE(client->probe());
  std::filesystem::remove(config.ca_file);
  client->hang_up();
  EXPECT_EQ(error_of(client->probe()), "no error");
}

TEST(Connection, ASilentAddressDoesNotHideTheNext) {
  using asio::ip::tcp;
  asio::io_context events;
  const tcp::endpoint loopback(asio::ip::address_v4::loopback(), 0);
  const tcp::acceptor open(events, loopback);
  // A listener whose queue is full drops each further SYN.
  tcp::acceptor full(events, loopback);
  full.listen(0);
  tcp::socket filler(events);
  filler.connect(full.local_endpoint());
  Socket socket({});
  socket.expire_after(60s);
  EXPECT_EQ(socket.dial_any({full.local_endpoint(), open.local_endpoint()}, "connecting").value(),
            open.local_endpoint());
}

TEST(Connection, ProbesEachSecondForAComputerThatHasStartedAgain) {
  asio::io_context events;
  const asio::ip::tcp::acceptor model(events, {asio::ip::address_v4::loopback(), 0});
  const Config config =
      parse_config(fmt::format("url = 'ws://127.0.0.1:{}'", model.local_endpoint().port())).value();
  Socket socket({});
  Route route;
  socket.expire_after(60s);
  ASSERT_TRUE(socket.connect(config, route));
  for (const auto& [level, option] : {std::pair<int, int>{SOL_SOCKET, SO_KEEPALIVE},
                                      {IPPROTO_TCP, TCP_KEEPIDLE},
                                      {IPPROTO_TCP, TCP_KEEPINTVL}}) {
    int value = 0;
    socklen_t size = sizeof value;
    getsockopt(socket.stream().tcp.native_handle(), level, option, &value, &size);
    EXPECT_EQ(value, 1) << option;
  }
}

TEST(Connection, DoesNotWaitOutADelayedAcknowledgementBetweenHeaderAndBody) {
  const auto talk = [](lab::Connection& client) {
    boost::system::error_code gone;
    client.socket.set_option(asio::ip::tcp::no_delay(false), gone);
    for (beast::flat_buffer buffer; !gone;) {
      Request request;
      http::read(client.socket, buffer, request, gone);
      for (const std::string_view part : {"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n", "{}"}) {
        if (!gone) asio::write(client.socket, asio::buffer(part), gone);
      }
    }
  };
  const auto listener = lab::Listener::open(0, talk).value();
  const Config config =
      parse_config(fmt::format("url = 'http://127.0.0.1:{}/v2/models/m'", listener->port()))
          .value();
  const auto client = make_client(config, {});
  // Each would take 40 ms or more. A busy machine can slow a call, but never hurry one.
  int quick = 0;  // In a row.
  for (int call = 0; call < 500 && quick < 5; ++call) {
    const auto start = std::chrono::steady_clock::now();
    ASSERT_TRUE(client->probe());
    quick = std::chrono::steady_clock::now() - start < 35ms ? quick + 1 : 0;
  }
  EXPECT_GE(quick, 5);
}

}  // namespace
}  // namespace leash::models
