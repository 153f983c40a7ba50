#include "vda5050/broker.h"

#if LEASH_MQTT

#include <fcntl.h>
#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <mutex>
#include <span>
#include <thread>
#include <utility>

#include "io/clock.h"
#include "io/disk/descriptor.h"
#include "io/net/socket_address.h"
#include "io/thread.h"

namespace leash::vda5050 {
namespace {

constexpr int kKeepAliveS = 15;
constexpr std::uint32_t kSessionLastsS = 24 * 3600;
constexpr Duration kHandshakeWithin = 15s;
constexpr Duration kAddressAnswersWithin = 2s;
constexpr Duration kGoodbyeWithin = 2s;
constexpr int kPauseMs = 1000;

const char* unless_empty(const auto& text) { return text.empty() ? nullptr : text.c_str(); }

}  // namespace

// A name's look-up and a TCP connection's start cannot be interrupted, so the thread shares this
// and may outlive its Broker.
class Broker::Line {
 public:
  Line(const Settings& settings, Client client)
      : settings_(settings.broker),
        prefix_(settings.topic_prefix()),
        keeps_session_(settings.max_order_age_s <= kRecentS),
        client_(std::move(client)) {}

  void run() {
    io::begin_thread("leash-mqtt");
    while (!closing_) {
      try {
        serve_in_either_version(find_host());
      } catch (const std::runtime_error& error) {
        tell([&](const Client& client) { client.on_lost(error.what()); });
      }
      session_ = {};
      pause();
    }
    ended_.set_value();
  }

  void publish(Report report) {
    const std::lock_guard lock(outbox_mutex_);
    const std::string topic = report.topic;
    outbox_[topic] = std::move(report);
    eventfd_write(bell_.number(), 1);
  }

  void close() {
    if (closing_.exchange(true)) return;
    eventfd_write(bell_.number(), 1);
    has_ended_.wait_for(kGoodbyeWithin);
    const std::lock_guard lock(client_mutex_);
    client_.reset();
  }

 private:
  struct Session {
    std::shared_ptr<mosquitto> handle;
    std::shared_ptr<const void> kept_from_children;
    std::string trouble;  // The library's codes are vague, and its log says more.
    bool refused = false;
    bool has_mqtt_5 = false;
    bool may_lack_version = false;  // It took the dial, and has neither welcomed nor ignored it.
    int last_subscription = 0;      // The number of that message.
    bool subscribed = false;
  };

  static Line& of(void* line) { return *static_cast<Line*>(line); }
  [[nodiscard]] mosquitto* handle() const { return session_.handle.get(); }

  void tell(const std::function<void(const Client&)>& what) {
    const std::lock_guard lock(client_mutex_);
    if (client_) what(*client_);
  }

  Report connection(Connection state) {
    Report report;
    tell([&](const Client& client) { report = client.connection(state); });
    return report;
  }

  void check(int code) {
    if (code == MOSQ_ERR_SUCCESS && !session_.refused) return;
    if (code == MOSQ_ERR_KEEPALIVE) {
      session_.may_lack_version = false;
      throw std::runtime_error("it does not answer");
    }
    throw std::runtime_error(session_.trouble.empty() ? mosquitto_strerror(code)
                                                      : session_.trouble);
  }

  void refuse(std::string why) {
    session_.trouble = std::move(why);
    session_.refused = true;
  }

  int send(const Report& report) {
    return mosquitto_publish(handle(), nullptr, report.topic.c_str(),
                             static_cast<int>(report.text.size()), report.text.data(), report.qos,
                             report.retained);
  }

  // The library would wait two minutes for each of a name's addresses that is silent. Each search
  // begins after the last one's find, since a broker that hangs still takes dials.
  std::string find_host() {
    const auto addresses =
        io::resolve_addresses(fmt::format("[{}]:{}", settings_.host, settings_.port));
    if (!addresses || addresses->size() == 1) return settings_.host;
    for (std::size_t left = addresses->size(); left > 0; --left) {
      const io::Address& address = (*addresses)[next_address_++ % addresses->size()];
      if (takes_dials(address)) return or_throw(io::split_address(to_string(address))).host;
    }
    throw std::runtime_error("each of its addresses has refused the dial, or is silent");
  }

  bool takes_dials(const io::Address& address) {
    const io::SocketAddress to = io::to_socket_address(address);
    const io::Descriptor probe(
        socket(to.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (::connect(probe.number(), &to.any, sizeof to) != 0 && errno != EINPROGRESS) return false;
    const Instant end = io::system_clock().now() + kAddressAnswersWithin;
    while (!closing_ && io::system_clock().now() < end) {
      if (const short happened = wait(probe.number(), POLLOUT)) return happened == POLLOUT;
    }
    return false;
  }

  // Only MQTT 5 keeps the flag on what a bridge has retained. A broker that lacks it refuses the
  // connection, or just hangs up.
  void serve_in_either_version(const std::string& host) {
    try {
      connect_unshared(host, MQTT_PROTOCOL_V5);
      return serve();
    } catch (const std::runtime_error&) {
      if (!session_.may_lack_version) throw;
    }
    session_ = {};
    connect_unshared(host, MQTT_PROTOCOL_V311);
    serve();
  }

  // A child of the program would keep the connection open after the robot's death, and so hold back
  // the last will. One that was forked while the library dialled has it already.
  void connect_unshared(const std::string& host, int version) {
    constexpr int kMostDials = 4;
    for (int dials = 1;; ++dials) {
      const std::uint64_t forks = io::count_forks();
      connect(host, version);
      if (io::count_forks() == forks || dials == kMostDials) return;
      mosquitto_disconnect(handle());
      session_ = {};
      pause();  // A pool's other workers follow.
    }
  }

  void pause() {
    const Instant again = io::system_clock().now() + kPauseMs * 1ms;
    while (!closing_ && io::system_clock().now() < again) wait(-1, 0);
  }

  // The session outlasts the connection, so that the broker keeps a pause for a robot that is away.
  void connect(const std::string& host, int version) {
    static const int kStarted = mosquitto_lib_init();
    check(kStarted);
    std::string name = prefix_.substr(0, prefix_.size() - 1);
    std::ranges::replace(name, '/', '-');  // Mosquitto's patterns of access allow no slash.
    session_.handle.reset(mosquitto_new(name.c_str(), !keeps_session_, this), mosquitto_destroy);
    check(mosquitto_int_option(handle(), MOSQ_OPT_TCP_NODELAY, 1));
    check(mosquitto_int_option(handle(), MOSQ_OPT_PROTOCOL_VERSION, version));
    session_.has_mqtt_5 = version == MQTT_PROTOCOL_V5;
    listen();
    if (settings_.tls) secure();
    check(mosquitto_username_pw_set(handle(), unless_empty(settings_.username),
                                    unless_empty(settings_.password)));
    const Report will = connection(Connection::kBroken);
    check(mosquitto_will_set(handle(), will.topic.c_str(), static_cast<int>(will.text.size()),
                             will.text.data(), will.qos, will.retained));
    mosquitto_property* lasts = nullptr;
    if (session_.has_mqtt_5 && keeps_session_) {
      // So that all which has waited comes before the answer to the subscription.
      mosquitto_property_add_int16(&lasts, MQTT_PROP_RECEIVE_MAXIMUM, UINT16_MAX);
      mosquitto_property_add_int32(&lasts, MQTT_PROP_SESSION_EXPIRY_INTERVAL, kSessionLastsS);
    }
    const int dialled = mosquitto_connect_bind_v5(handle(), host.c_str(), settings_.port,
                                                  kKeepAliveS, nullptr, lasts);
    mosquitto_property_free_all(&lasts);
    check(dialled);
    session_.may_lack_version = true;
    fcntl(mosquitto_socket(handle()), F_SETFD, FD_CLOEXEC);
    session_.kept_from_children = io::keep_from_children(mosquitto_socket(handle()));
  }

  // The library's own check of names would let a wildcard or a common name pass for an address.
  void secure() {
    SSL_CTX* tls = tls_.get();
    const auto need = [](bool done, std::string_view what) {
      ERR_clear_error();
      if (!done) throw std::runtime_error(fmt::format("TLS cannot use {}", what));
    };
    need(tls != nullptr, "OpenSSL");
    SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION);
    SSL_CTX_set_cert_store(tls, X509_STORE_new());
    need(SSL_CTX_load_verify_locations(tls, unless_empty(settings_.ca_file),
                                       settings_.ca_file.empty() ? "/etc/ssl/certs" : nullptr) == 1,
         "ca_file, which must be in PEM");
    if (!settings_.certificate_file.empty()) {
      SSL_CTX_set_default_passwd_cb(tls, [](char*, int, int, void*) { return 0; });
      need(SSL_CTX_use_certificate_chain_file(tls, settings_.certificate_file.c_str()) == 1,
           "certificate_file, which must be in PEM");
      need(SSL_CTX_use_PrivateKey_file(tls, settings_.key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
               SSL_CTX_check_private_key(tls) == 1,
           "key_file, which must be the certificate's, in PEM with no passphrase");
    }
    X509_VERIFY_PARAM* wanted = SSL_CTX_get0_param(tls);
    need(X509_VERIFY_PARAM_set1_ip_asc(wanted, settings_.host.c_str()) == 1 ||
             X509_VERIFY_PARAM_set1_host(wanted, settings_.host.c_str(), 0) == 1,
         "the broker's name");
    SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_cert_verify_callback(tls, verify, this);
    SSL_CTX_set_ex_data(tls, 0, this);
    SSL_CTX_set_info_callback(tls, ask_by_name);
    check(mosquitto_int_option(handle(), MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 0));
    check(mosquitto_void_option(handle(), MOSQ_OPT_SSL_CTX, tls));
  }

  // The library would ask the server for the address that it has dialled.
  static void ask_by_name(const SSL* link, int event, int /*value*/) {
    if (event != SSL_CB_HANDSHAKE_START) return;
    const Line& line = of(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(link), 0));
    SSL_set_tlsext_host_name(const_cast<SSL*>(link), line.settings_.host.c_str());
  }

  static int verify(X509_STORE_CTX* chain, void* line) {
    if (X509_verify_cert(chain) == 1) return 1;
    const int error = X509_STORE_CTX_get_error(chain);
    of(line).refuse(
        error == X509_V_ERR_HOSTNAME_MISMATCH || error == X509_V_ERR_IP_ADDRESS_MISMATCH
            ? "its certificate lacks that host name or address; put it in the subjectAltName"
            : fmt::format("certificate verify failed: {}", X509_verify_cert_error_string(error)));
    return 0;
  }

  void listen() {
    mosquitto_log_callback_set(handle(), [](mosquitto*, void* line, int level, const char* text) {
      std::string& trouble = of(line).session_.trouble;
      if (level == MOSQ_LOG_ERR && trouble.empty()) trouble = text;
    });
    mosquitto_connect_callback_set(
        handle(), [](mosquitto*, void* line, int code) { of(line).on_connected(code); });
    mosquitto_subscribe_callback_set(
        handle(), [](mosquitto*, void* line, int number, int count, const int* granted) {
          of(line).on_subscribed(number, std::span(granted, count));
        });
    mosquitto_message_callback_set(handle(),
                                   [](mosquitto*, void* line, const mosquitto_message* message) {
                                     of(line).on_message(*message);
                                   });
  }

  // The answer to the second subscription follows all that the broker had stored for the first.
  void on_connected(int code) {
    if (code != 0) return refuse(mosquitto_connack_string(code));
    session_.may_lack_version = false;
    std::string orders = prefix_ + "order";
    std::string actions = prefix_ + "instantActions";
    const std::array topics{orders.data(), actions.data()};
    mosquitto_subscribe_multiple(handle(), nullptr, topics.size(), topics.data(), 1,
                                 session_.has_mqtt_5 ? MQTT_SUB_OPT_RETAIN_AS_PUBLISHED : 0,
                                 nullptr);
    mosquitto_subscribe_v5(handle(), &session_.last_subscription, (prefix_ + "connection").c_str(),
                           0, session_.has_mqtt_5 ? MQTT_SUB_OPT_NO_LOCAL : 0, nullptr);
  }

  // Only now is it online, or the fleet manager's first order could be lost.
  void on_subscribed(int number, std::span<const int> granted) {
    if (number != session_.last_subscription) {
      if (std::ranges::count_if(granted, [](int qos) { return qos <= 1; }) != 2) {
        refuse("it lets the robot read no orders");
      }
      return;
    }
    if (session_.refused) return;
    session_.subscribed = true;
    send(connection(Connection::kOnline));
    take_outbox();  // What waited is out of date.
    tell([this](const Client& client) { client.on_subscribed(session_.has_mqtt_5); });
  }

  void on_message(const mosquitto_message& message) {
    std::string_view topic = message.topic;
    if (!topic.starts_with(prefix_)) return;
    topic.remove_prefix(prefix_.size());
    const std::string_view text(static_cast<const char*>(message.payload), message.payloadlen);
    if (topic == "connection") {
      // Another broker may send an earlier connection's will long after this one began.
      if (session_.subscribed && says_broken(text)) send(connection(Connection::kOnline));
      return;
    }
    using enum Delivery;
    const Delivery delivery = session_.subscribed ? (message.retain ? kFlagged : kLive)
                                                  : (message.retain ? kStored : kQueued);
    tell([&](const Client& client) { client.on_message(topic, text, delivery); });
  }

  void serve() {
    const Instant began = io::system_clock().now();
    while (!closing_) {
      if (!session_.subscribed && io::system_clock().now() - began > kHandshakeWithin) {
        check(MOSQ_ERR_KEEPALIVE);
      }
      // The library would queue without end for a broker that does not read.
      if (session_.subscribed && !mosquitto_want_write(handle())) flush();
      // From 2.0.15 on, the library wants to write throughout a TLS handshake, in which it cannot.
      const bool writes = session_.subscribed && mosquitto_want_write(handle());
      const short happened =
          wait(mosquitto_socket(handle()), POLLIN | POLLRDHUP | (writes ? POLLOUT : 0));
      check(mosquitto_loop_read(handle(), 1));
      check(mosquitto_loop_write(handle(), 1));
      check(mosquitto_loop_misc(handle()));
      // In a TLS handshake, the library does not notice.
      int unread = 0;
      ioctl(mosquitto_socket(handle()), FIONREAD, &unread);
      if ((happened & POLLRDHUP) != 0 && unread == 0) check(MOSQ_ERR_CONN_LOST);
    }
    if (session_.subscribed) say_goodbye();
  }

  // It awaits no answer before the DISCONNECT, so a broker that has stalled sends no will later.
  // But it lets the broker hang up first, since a reset could overtake these last words.
  void say_goodbye() {
    flush();
    check(send(connection(Connection::kOffline)));
    const io::Descriptor open(fcntl(mosquitto_socket(handle()), F_DUPFD_CLOEXEC, 0));
    check(mosquitto_disconnect(handle()));
    pollfd hang_up{open.number(), POLLRDHUP};
    poll(&hang_up, 1, kGoodbyeWithin / 1ms);
  }

  void flush() {
    for (const auto& [topic, report] : take_outbox()) check(send(report));
  }

  std::map<std::string, Report> take_outbox() {
    const std::lock_guard lock(outbox_mutex_);
    return std::exchange(outbox_, {});
  }

  short wait(int socket, int events) {
    std::array<pollfd, 2> both{{{bell_.number(), POLLIN}, {socket, static_cast<short>(events)}}};
    poll(both.data(), both.size(), kPauseMs);
    eventfd_t rings = 0;
    eventfd_read(bell_.number(), &rings);
    return both[1].revents;
  }

  const BrokerSettings settings_;
  const std::string prefix_;
  // A broker may hand over what has waited as if it were new, and only its date then tells.
  const bool keeps_session_;
  std::mutex client_mutex_;
  std::optional<Client> client_;
  std::mutex outbox_mutex_;
  std::map<std::string, Report> outbox_;
  io::Descriptor bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::atomic<bool> closing_ = false;
  std::promise<void> ended_;
  std::future<void> has_ended_ = ended_.get_future();
  // One serves every dial, since the library never frees one whose dial has failed.
  const std::shared_ptr<SSL_CTX> tls_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  Session session_;  // Only the thread touches these two.
  std::size_t next_address_ = 0;
};

bool Broker::is_built() { return true; }

Broker::Broker(const Settings& settings, Client client)
    : line_(std::make_shared<Line>(settings, std::move(client))) {
  std::thread(&Line::run, line_).detach();
}

void Broker::close() { line_->close(); }

void Broker::publish(Report report) { line_->publish(std::move(report)); }

}  // namespace leash::vda5050

#else

// The config is refused, so none is ever made.
namespace leash::vda5050 {
bool Broker::is_built() { return false; }
Broker::Broker(const Settings&, Client) {}
void Broker::close() {}
void Broker::publish(Report) {}
}  // namespace leash::vda5050

#endif
