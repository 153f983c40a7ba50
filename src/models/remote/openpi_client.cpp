// openpi's protocol has no request ids. One request is sent at a time, and a connection is never
// used again after a wait was given up. The Caller does the rest.
#include "models/remote/socket.h"

#include <spdlog/spdlog.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <charconv>
#include <chrono>
#include <future>
#include <thread>

#include "base/time.h"
#include "base/try.h"
#include "models/client.h"
#include "models/formats/openpi_format.h"
#include "models/identity.h"

namespace leash::models {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;

// Empty if there is none.
std::string text_in(const Tensors& message, std::string_view name) {
  const auto tensor = std::ranges::find(message, name, &Tensor::name);
  const std::vector texts =
      tensor == message.end() ? std::vector<std::string>() : texts_of(*tensor);
  return texts.empty() ? "" : texts.front();
}

Replica replica_in(const Tensors& metadata) {
  constexpr int kWidest = 1024;
  const std::string text = text_in(metadata, "calls_at_once");
  int width = 0;
  std::from_chars(text.data(), text.data() + text.size(), width);
  return {text_in(metadata, "replica_id"), std::clamp(width, 0, kWidest)};
}

// As vLLM-Omni and SGLang report a failure.
std::string complaint_in(const Tensors& message) {
  if (text_in(message, "type") == "error") return "error: " + text_in(message, "message");
  const auto error = std::ranges::find(message, "error", &Tensor::name);
  return error != message.end() && !error->strings.empty() ? error->strings.front() : "";
}

// A traceback names its cause last.
std::string last_lines(std::string_view traceback) {
  std::string lines;
  for (int i = 0; i < 4 && !traceback.empty(); ++i) {
    if (traceback.ends_with('\n')) traceback.remove_suffix(1);
    const std::size_t start = traceback.rfind('\n') + 1;
    lines.insert(0, "\n  " + excerpt(traceback.substr(start)));
    traceback = traceback.substr(0, start);
  }
  return lines;
}

// After any error it must be thrown away.
class Websocket {
 public:
  struct Message {
    std::string bytes;
    bool is_text = false;
  };

  explicit Websocket(const std::stop_token& stop) : socket_(stop) {}

  // Gives the model's metadata.
  Result<Message> open(const Config& config, Route& route) {
    socket_.expire_after(config.timeout);
    return socket_.connect(config, route).and_then([&] { return upgrade(config); }).and_then([&] {
      listen();
      return receive("waiting for the model's metadata");
    });
  }

  Result<Message> exchange(const std::string& request, Duration timeout) {
    socket_.expire_after(timeout);
    return probe()
        .and_then([&] {
          return socket_.run("sending a request", [&](auto done) {
            stream_.async_write(boost::asio::buffer(request), done);
          });
        })
        .and_then([&] { return receive("waiting for the model's reply"); });
  }

  Result<> probe() {
    socket_.poll();
    if (!received_) return {};
    if (*received_) return fail("the connection ended: {}", received_->message());
    return fail("the model sent a message that answers no request");
  }

  // A model that sees no goodbye may log an error, or still count the connection.
  void close() {
    constexpr Duration kPatience = 20ms;
    socket_.expire_after(kPatience);
    if (!stream_.is_open()) return;
    std::ignore = socket_.run(
        "closing", [&](auto done) { stream_.async_close(websocket::close_code::normal, done); });
  }

  // As a model does that finds a connection idle. One that shuts down gives another code.
  [[nodiscard]] bool was_closed_normally() const {
    return stream_.reason().code == websocket::close_code::normal;
  }
  // As a model does that raised an exception, and so has finished with the call.
  [[nodiscard]] bool was_closed_on_error() const {
    return stream_.reason().code == websocket::close_code::internal_error ||
           stream_.reason().code == websocket::close_code::too_big;
  }

 private:
  Result<> upgrade(const Config& config) {
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.write_buffer_bytes(256 * 1024);
    stream_.read_message_max(kMaxReplyBytes);
    if (const std::string key = config.authorization("Api-Key"); !key.empty()) {
      stream_.set_option(websocket::stream_base::decorator([key](websocket::request_type& request) {
        request.set(beast::http::field::authorization, key);
      }));
    }
    websocket::response_type response;
    const std::string target = config.url.path.empty() ? "/" : config.url.path;
    Result<> upgraded = socket_.run("opening the websocket", [&](auto done) {
      stream_.async_handshake(response, config.url.authority, target, done);
    });
    if (!upgraded && response.result_int() >= 300) {
      return fail(
          "the websocket was refused with status {}: check model.url and model.api_key_file{}",
          response.result_int(),
          config.authorization("Api-Key").starts_with("Api-Key ")
              ? ". If the model wants a bearer token, as vLLM does, write Bearer before the key"
              : "");
    }
    return upgraded;
  }

  // A read is always pending, because that is when Beast answers pings.
  void listen() {
    received_.reset();
    buffer_.clear();
    stream_.async_read(buffer_, Socket::into(received_));
  }

  Result<Message> receive(std::string_view doing) {
    return socket_.wait(received_, doing).map([&] {
      Message message{{static_cast<const char*>(buffer_.data().data()), buffer_.size()},
                      stream_.got_text()};
      listen();
      return message;
    });
  }

  Socket socket_;
  websocket::stream<Stream&, false> stream_{socket_.stream()};
  beast::flat_buffer buffer_;
  Socket::Outcome received_;
};

class OpenpiClient final : public Client {
 public:
  OpenpiClient(const Config& config, std::stop_token stop)
      : config_(config), stop_(std::move(stop)) {}

  // A model can load new weights while a connection lasts, so the version in its metadata holds
  // only if a connection that is opened after the reply has the same. If not, the call is made
  // again.
  Result<Reply> infer(const Tensors& inputs, Duration timeout, Duration /*budget*/) override {
    for (int tries = 1;; ++tries) {
      Reply reply = TRY(call(inputs, timeout));
      if (!reply.outputs) return reply;
      needs_metadata_ =
          !reply.names_version && !version_.empty() && config_.cannot_name.has(Unnamed::kVersion);
      if (!needs_metadata_) return reply;
      reply.version = version_;
      const auto replied = std::chrono::steady_clock::now();
      if (ahead_.valid()) TRY(connect());  // That one was opened too early to tell.
      TRY(connect());
      reply.held = std::chrono::floor<Duration>(std::chrono::steady_clock::now() - replied);
      warn_if_slow(reply.held);
      if (version_ == reply.version) {
        balanced_for_ = std::max(0, balanced_for_ - 1);
        return reply;
      }
      if (balanced_for_ > 0 || tries == kChangesOfABalancer) {
        balanced_for_ = kCallsOfABalancer;
        return reply;
      }
    }
  }

  Result<> probe() override {
    if (is_spent_) return connect();
    Result<> well = websocket_->probe();
    return websocket_->was_closed_normally() ? connect() : well;
  }

  void hang_up() override { is_spent_ |= is_used_; }

  void open_ahead() override { opens_ahead_ = true; }

  Result<> prepare() override { return is_spent_ ? connect() : Result<>(); }

  [[nodiscard]] Replica replica() const override { return replica_; }

 private:
  // No model is reloaded in so many calls running, so then several stand behind one address. That
  // is believed until the version has stayed the same for a while.
  static constexpr int kChangesOfABalancer = 3;
  static constexpr int kCallsOfABalancer = 32;
  static constexpr Duration kTimeToForget = 20ms;

  struct Opened {
    std::unique_ptr<Websocket> websocket;
    std::string version;
    Replica replica;
    bool asks_layout = false;
  };

  // Nothing else would show why the answers are late.
  void warn_if_slow(Duration handshake) {
    constexpr int kManyInARow = 5;
    slow_handshakes_ = handshake > 10ms ? std::min(slow_handshakes_ + 1, kManyInARow) : 0;
    static std::atomic<bool> warned = false;
    if (slow_handshakes_ < kManyInARow || warned.exchange(true)) return;
    spdlog::warn(
        "each answer waits {} ms for a new connection, since the model names its version only in "
        "its metadata. Have it send model_version in each reply",
        handshake / 1ms);
  }

  // A model whose metadata asks for it is told which inputs have a first dimension for the rows.
  [[nodiscard]] std::string pack(const Tensors& inputs) const {
    if (!asks_layout_) return openpi::pack(inputs);
    const char* which = config_.max_batch > 1 ? "all" : config_.batch ? "arrays" : "none";
    return openpi::pack({{"request_rows", Type::kText, {1}, {}, {which}}}, "", inputs,
                        openpi::Arrays::kOpenpi);
  }

  Result<Reply> call(const Tensors& inputs, Duration timeout) {
    TRY(probe());
    const bool is_last = std::exchange(opens_ahead_, false);
    if (is_last && !needs_metadata_ && !ahead_.valid()) {
      ahead_ = std::async(std::launch::async, [this] { return open(); });
    }
    Result<Websocket::Message> answer = websocket_->exchange(pack(inputs), timeout);
    // The request crossed the model's closing of an idle connection.
    if (!answer && websocket_->was_closed_normally()) {
      TRY(connect());
      answer = websocket_->exchange(pack(inputs), timeout);
    }
    is_used_ = true;
    if (!answer && websocket_->was_closed_on_error()) {
      hang_up();
      return Reply{.outputs = fail("the model failed, and closed the connection without a word"),
                   .failure = server::Failure::kError};
    }
    return answer.map([&](const Websocket::Message& message) { return read_reply(message); });
  }

  Result<Opened> open() {
    auto websocket = std::make_unique<Websocket>(stop_);
    const Websocket::Message message = TRY(websocket->open(config_, route_));
    if (message.is_text) return fail("the model failed:{}", last_lines(message.bytes));
    const Result<Tensors> metadata = openpi::unpack(message.bytes);
    if (!metadata) return fail("cannot read the model's metadata: {}", metadata.error().message);
    if (const std::string needs = text_in(*metadata, "needs_session_id");
        !needs.empty() && needs != "0") {
      return fail(
          "the model keeps a history for each session (its metadata has needs_session_id). "
          "A server takes frames from all robots, so they would share one history. Serve a "
          "model that keeps none, and give it past frames with model.image.frames");
    }
    std::string version = TRY(label_in(*metadata, "model_version"));
    return Opened{std::move(websocket), std::move(version), replica_in(*metadata),
                  text_in(*metadata, "needs_request_rows") == "1"};
  }

  Result<> connect() {
    // First, since the model or a proxy may queue or refuse a second connection.
    if (websocket_) {
      closing_ = std::async(std::launch::async, [old = std::move(websocket_)]() mutable {
        std::exchange(old, nullptr)->close();
      });
    }
    Result<Opened> next = ahead_.valid() ? ahead_.get() : fail("none was opened ahead");
    if (!next) {
      if (closing_.valid()) closing_.wait();
      next = open();
    }
    // An answer waits for this, and the model may take a moment to stop counting the last.
    if (!next && needs_metadata_ && is_used_) {
      std::this_thread::sleep_for(kTimeToForget);
      next = open();
    }
    if (!next) return tl::unexpected(next.error());
    websocket_ = std::move(next->websocket);
    version_ = std::move(next->version);
    replica_ = std::move(next->replica);
    asks_layout_ = next->asks_layout;
    is_spent_ = is_used_ = false;
    return {};
  }

  Reply read_reply(const Websocket::Message& message) {
    Reply reply{openpi::unpack(message.bytes, config_.output.name)};
    std::string complaint = message.bytes;
    if (!message.is_text) {
      if (!reply.outputs) return reply;
      complaint = complaint_in(*reply.outputs);
    }
    if (message.is_text || !complaint.empty()) {
      // Most servers close the connection next.
      hang_up();
      return {.outputs = fail("the model failed:{}", last_lines(complaint)),
              .failure = server::Failure::kError};
    }
    const Result<std::string> version = label_in(*reply.outputs, "model_version");
    if (!version) return {tl::unexpected(version.error())};
    const auto served = find_tensor(*reply.outputs, "served_ms").and_then([](const Tensor* ms) {
      return numbers_of(*ms);
    });
    if (served && served->size() == 1 && served->front() > 0)
      reply.served = from_seconds(std::min(served->front() / 1e3, 3600.0));
    reply.version = *version;
    reply.names_version = !version->empty();
    return reply;
  }

  const Config& config_;
  std::stop_token stop_;
  Route route_;
  std::unique_ptr<Websocket> websocket_;
  bool opens_ahead_ = false;
  bool is_spent_ = true;  // No call may use it.
  std::string version_;   // In its metadata. Behind a balancer, the next may have another.
  Replica replica_;
  bool asks_layout_ = false;
  bool is_used_ = false;
  bool needs_metadata_ = false;  // The last reply named no version of its own.
  int balanced_for_ = 0;
  int slow_handshakes_ = 0;  // In a row.
  // Last, so that their threads end first. While `ahead_` is valid, `route_` is its thread's.
  std::future<void> closing_;
  std::future<Result<Opened>> ahead_;
};

}  // namespace

std::unique_ptr<Client> openpi_client(const Config& config, const std::stop_token& stop) {
  return std::make_unique<OpenpiClient>(config, stop);
}

}  // namespace leash::models
