#include "desk/page/page.h"

#include "io/net/tcp.h"

#include <openssl/crypto.h>

#include <bit>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <nlohmann/json.hpp>

#include "host/entropy.h"
#include "ops/http.h"
#include "web/assets.h"

namespace leash::desk {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using boost::system::error_code;
using io::tcp;
using Json = nlohmann::json;

constexpr Duration kRequestPatience = 5s;
constexpr Duration kViewPeriod = 100ms;
constexpr std::size_t kMostMessageBytes = 4096;

// A browser's request, until it is answered or becomes a Tab.
struct Visitor {
  explicit Visitor(tcp::socket socket) : stream(std::move(socket)) {}

  beast::tcp_stream stream;
  beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

struct Tab {
  explicit Tab(tcp::socket given) : socket(std::move(given)) {}

  beast::websocket::stream<tcp::socket> socket;
  beast::flat_buffer inbox;
  std::string outbox;  // Empty unless it is being written.
  bool owes_view = true;
  // It gets the next picture once it has drawn this one, so none waits in a queue for a slow tab.
  bool is_drawing = false;
  std::uint64_t picture = 0;
  std::string refusal;  // Of the last thing that it asked for.
};

std::string text_of(beast::string_view text) { return {text.data(), text.size()}; }

Json json_of(const View& view) {
  return {{"robot", view.robot},         {"phase", name_of(view.phase)},
          {"confirmed", view.confirmed}, {"others", view.others},
          {"obstacle", view.obstacle},   {"news", view.news},
          {"task", view.task},           {"moves", view.moves},
          {"top_m_s", view.top_m_s},     {"top_rad_s", view.top_rad_s}};
}

Json json_of(const Listing& queue) {
  Json list = Json::array();
  for (const auto& [robot, why, waited_s] : queue.robots)
    list.push_back({{"robot", robot}, {"why", why}, {"waited_s", waited_s}});
  return {{"robots", list}, {"mute", queue.mute}};
}

}  // namespace

class Page::Server {
 public:
  Server(io::Loop& loop, Console& console, std::uint16_t port, double top_m_s)
      : console_(console),
        top_m_s_(top_m_s),
        acceptor_(loop.context(), {boost::asio::ip::address_v4::loopback(), port}),
        timer_(loop, [this, &loop] {
          timer_.set(loop.clock().now() + kViewPeriod);
          if (tab_) tab_->owes_view = true;
          write();
        }) {
    console_.use([&](Instant now, Desk& desk) {
      desk.on_picture = [this, &loop] { loop.post([this] { write(); }); };
      desk.follow_queue(now);
      timer_.set(now);
    });
    io::accept_each(acceptor_, [this](tcp::socket socket) {
      const auto visitor = std::make_shared<Visitor>(std::move(socket));
      visitor->stream.expires_after(kRequestPatience);
      http::async_read(visitor->stream, visitor->buffer, visitor->request,
                       [this, visitor](error_code error, std::size_t) {
                         if (!error) answer(visitor);
                       });
    });
  }

  [[nodiscard]] std::string url() const {
    return fmt::format("http://127.0.0.1:{}/#{}", acceptor_.local_endpoint().port(), secret_);
  }

 private:
  // The secret keeps out other users and other web pages. Host and Origin keep out the pages again.
  [[nodiscard]] bool may_drive(const http::request<http::empty_body>& request) const {
    const std::string wanted = "/link?" + secret_;
    return text_of(request[http::field::origin]) ==
               "http://" + text_of(request[http::field::host]) &&
           request.target().size() == wanted.size() &&
           CRYPTO_memcmp(request.target().data(), wanted.data(), wanted.size()) == 0;
  }

  void answer(const std::shared_ptr<Visitor>& visitor) {
    const auto& request = visitor->request;
    const bool is_local = ops::names_loopback(text_of(request[http::field::host]));
    if (is_local && beast::websocket::is_upgrade(request) && may_drive(request))
      return open(visitor);
    const std::string path = text_of(request.target());
    const bool is_file = path == "/desk.js" || path == "/desk.css" || path == "/style.css";
    auto& response = visitor->response;
    if (is_local && (is_file || path == "/")) {
      const web::Asset asset = web::find(is_file ? path.substr(1) : "desk.html").value();
      response.set(http::field::content_type, std::string(asset.type));
      response.body() = asset.text;
    } else {
      response.result(http::status::forbidden);
      response.body() = "Open the address that `leash desk` printed.\n";
    }
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy",
                 "default-src 'self'; img-src data:; frame-ancestors 'none'");
    response.set("Cross-Origin-Opener-Policy", "same-origin");
    response.keep_alive(false);
    response.prepare_payload();
    http::async_write(visitor->stream, response, [visitor](error_code, std::size_t) {});
  }

  void open(const std::shared_ptr<Visitor>& visitor) {
    const auto tab = std::make_shared<Tab>(visitor->stream.release_socket());
    error_code ignored;
    tab->socket.next_layer().set_option(tcp::no_delay(true), ignored);
    tab->socket.read_message_max(kMostMessageBytes);
    tab->socket.auto_fragment(false);
    tab->socket.async_accept(visitor->request, [this, visitor, tab](error_code error) {
      if (error) return;
      if (tab_) tab_->socket.next_layer().close(error);
      tab_ = tab;
      read(tab);
      write();
    });
  }

  void read(const std::shared_ptr<Tab>& tab) {
    tab->socket.async_read(tab->inbox, [this, tab](error_code error, std::size_t bytes) {
      if (tab != tab_) return;
      if (error) return tab_.reset();
      const std::string text = beast::buffers_to_string(tab->inbox.data());
      tab->inbox.consume(bytes);
      try {
        const Json message = Json::parse(text);
        console_.use([&](Instant now, Desk& desk) { obey(now, desk, message); });
      } catch (const Json::exception& fault) {
        tab->refusal = fault.what();
      }
      write();
      read(tab);
    });
  }

  void obey(Instant now, Desk& desk, const Json& message) {
    desk.attend(now);
    const std::string verb = message.at("do");
    if (verb == "attend") return;
    if (verb == "drive") {
      tab_->is_drawing = false;
      desk.drive(now, message.at("picture"), message.at("v"), message.at("w"));
      return;
    }
    Result<> done = fail("the desk knows no such thing to do");
    if (verb == "watch") done = desk.watch(now, message.at("robot"));
    if (verb == "hand_back") done = desk.hand_back(now);
    if (verb == "take")
      done = desk.take(now, {message.at("why"), top_m_s_, message.at("from_others")});
    tab_->refusal = done ? "" : done.error().message;
    tab_->owes_view = true;
  }

  // A picture is two doubles, its serial number and its age in ms, and then the JPEG.
  void write() {
    if (!tab_ || !tab_->outbox.empty()) return;
    Tab& tab = *tab_;
    tab.socket.text(tab.owes_view);
    if (std::exchange(tab.owes_view, false)) {
      Json view = json_of(console_.view());
      view["refusal"] = tab.refusal;
      view["queue"] = json_of(console_.queue());
      tab.outbox = view.dump(-1, ' ', false, Json::error_handler_t::replace);
    } else if (!tab.is_drawing) {
      console_.use([&](Instant now, const Desk& desk) {
        const Picture* picture = desk.picture();
        if (picture == nullptr || picture->serial == tab.picture) return;
        tab.picture = picture->serial;
        const auto head = std::bit_cast<std::array<char, 16>>(std::array{
            static_cast<double>(picture->serial), 1e3 * to_seconds(now - picture->captured)});
        tab.outbox.assign(head.begin(), head.end()) += picture->jpeg;
        tab.is_drawing = true;
      });
    }
    if (tab.outbox.empty()) return;
    tab.socket.async_write(boost::asio::buffer(tab.outbox),
                           [this, kept = tab_](error_code error, std::size_t) {
                             if (error) return;
                             kept->outbox.clear();
                             write();
                           });
  }

  Console& console_;
  const double top_m_s_;
  const std::string secret_ = fmt::format("{:016x}{:016x}", host::entropy(), host::entropy());
  tcp::acceptor acceptor_;
  io::Timer timer_;
  std::shared_ptr<Tab> tab_;
};

Page::Page(io::Loop& loop, Console& console, std::uint16_t port, double top_m_s) try
    : server_(std::make_unique<Server>(loop, console, port, top_m_s)) {
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(
      fmt::format("cannot serve the page on port {}: {}", port, error.code().message()));
}

Page::~Page() = default;

std::string Page::url() const { return server_->url(); }

}  // namespace leash::desk
