// openpi has no request ids. A reply belongs to a request only because one is sent at a time, and
// because a connection is never used again after a wait was given up.
#include "models/remote/socket.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "models/client.h"
#include "models/openpi_format.h"

namespace leash::models {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;

// Empty if there is none. Versions are often numbers.
std::string text_in(const Tensors& message, std::string_view name) {
  const auto tensor = std::ranges::find(message, name, &Tensor::name);
  if (tensor == message.end()) return "";
  if (!tensor->strings.empty()) return tensor->strings.front();
  const std::vector<double> numbers = numbers_of(*tensor).value_or(std::vector<double>());
  return numbers.size() == 1 ? fmt::format("{}", numbers.front()) : "";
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
  Result<Message> open(const Config& config) {
    socket_.expire_after(config.timeout);
    return socket_.connect(config).and_then([&] { return upgrade(config); }).and_then([&] {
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

  // As a model does that finds a connection idle. One that shuts down gives another code.
  [[nodiscard]] bool was_closed_normally() const {
    return stream_.reason().code == websocket::close_code::normal;
  }

 private:
  Result<> upgrade(const Config& config) {
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.write_buffer_bytes(256 * 1024);
    stream_.read_message_max(kMaxReplyBytes);
    if (!config.api_key.empty()) {
      stream_.set_option(websocket::stream_base::decorator([&](websocket::request_type& request) {
        request.set(beast::http::field::authorization, "Api-Key " + config.api_key);
      }));
    }
    websocket::response_type response;
    const std::string target = config.url.path.empty() ? "/" : config.url.path;
    Result<> upgraded = socket_.run("opening the websocket", [&](auto done) {
      stream_.async_handshake(response, config.url.authority, target, done);
    });
    if (!upgraded && response.result_int() >= 300) {
      return fail(
          "the websocket was refused with status {}: check model.url and model.api_key_file",
          response.result_int());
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

  Result<Reply> infer(const Tensors& inputs, Duration timeout, Duration /*budget*/) override {
    const std::string request = openpi::pack(inputs);
    const auto exchange = [&] {
      return probe().and_then([&] { return websocket_->exchange(request, timeout); });
    };
    Result<Websocket::Message> answer = exchange();
    // The request crossed the model's closing of an idle connection.
    if (!answer && websocket_ && websocket_->was_closed_normally()) {
      hang_up();
      answer = exchange();
    }
    return answer.map([&](const Websocket::Message& message) { return read_reply(message); });
  }

  Result<> probe() override {
    if (!websocket_) return connect();
    Result<> well = websocket_->probe();
    return websocket_->was_closed_normally() ? connect() : well;
  }

  void hang_up() override { websocket_.reset(); }

 private:
  Result<> connect() {
    return websocket_.emplace(stop_).open(config_).and_then(
        [&](const Websocket::Message& message) -> Result<> {
          if (message.is_text) return fail("the model failed:{}", last_lines(message.bytes));
          const Result<Tensors> metadata = openpi::unpack(message.bytes);
          if (!metadata) {
            return fail("cannot read the model's metadata: {}", metadata.error().message);
          }
          if (const std::string needs = text_in(*metadata, "needs_session_id");
              !needs.empty() && needs != "0") {
            return fail(
                "the model keeps a history for each session (its metadata has needs_session_id). "
                "A server takes frames from all robots, so they would share one history. Serve a "
                "model that keeps none, and give it past frames with model.image.frames");
          }
          const std::string version = text_in(*metadata, "model_version");
          if (version_.value_or(version) != version) return fail("the model has been replaced");
          version_ = version;
          return {};
        });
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
    reply.version = text_in(*reply.outputs, "model_version");
    if (reply.version.empty()) reply.version = *version_;
    return reply;
  }

  const Config& config_;
  std::stop_token stop_;
  std::optional<Websocket> websocket_;
  std::optional<std::string> version_;  // In the metadata.
};

}  // namespace

std::unique_ptr<Client> openpi_client(const Config& config, const std::stop_token& stop) {
  return std::make_unique<OpenpiClient>(config, stop);
}

}  // namespace leash::models
