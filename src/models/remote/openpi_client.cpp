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

std::string version_in(const Tensors& message) {
  const Result<const Tensor*> version = find_tensor(message, "model_version");
  return version && !(*version)->strings.empty() ? (*version)->strings.front() : "";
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

class OpenpiClient final : public Client {
 public:
  explicit OpenpiClient(const std::stop_token& stop) : socket_(stop) {}

  Result<> open(const Config& config) {
    socket_.expire_after(config.timeout);
    return socket_.connect(config)
        .and_then([&] { return upgrade(config); })
        .and_then([&] {
          listen();
          return receive("waiting for the model's metadata");
        })
        .and_then([](const std::string& metadata) {
          return openpi::unpack(metadata).map_error([](const Error& why) {
            return Error{"cannot read the model's metadata: " + why.message};
          });
        })
        .map([&](const Tensors& metadata) { version_ = version_in(metadata); });
  }

  Result<Reply> infer(const Tensors& inputs, Duration timeout) override {
    const std::string request = openpi::pack(inputs);
    socket_.expire_after(timeout);
    return probe()
        .and_then([&] {
          return socket_.run("sending a request", [&](auto done) {
            stream_.async_write(boost::asio::buffer(request), done);
          });
        })
        .and_then([&] { return receive("waiting for the model's reply"); })
        .map([&](const std::string& message) {
          Reply reply{openpi::unpack(message)};
          if (reply.outputs) reply.version = version_in(*reply.outputs);
          if (reply.version.empty()) reply.version = version_;
          return reply;
        });
  }

  Result<> probe() override {
    socket_.poll();
    if (!received_) return {};
    if (*received_) return fail("the connection ended: {}", received_->message());
    return fail("the model sent a message that answers no request");
  }

  // openpi declares nothing.
  Result<> compare_with_declared(const Tensors&) override { return {}; }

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

  Result<std::string> receive(std::string_view doing) {
    if (Result<> read = socket_.wait(received_, doing); !read) return tl::unexpected(read.error());
    std::string message(static_cast<const char*>(buffer_.data().data()), buffer_.size());
    if (stream_.got_text()) return fail("the model failed:{}", last_lines(message));
    listen();
    return message;
  }

  Socket socket_;
  websocket::stream<Stream&, false> stream_{socket_.stream()};
  beast::flat_buffer buffer_;
  Socket::Outcome received_;
  std::string version_;
};

}  // namespace

Result<std::unique_ptr<Client>> open_openpi(const Config& config, const std::stop_token& stop) {
  auto client = std::make_unique<OpenpiClient>(stop);
  return client->open(config).map([&]() -> std::unique_ptr<Client> { return std::move(client); });
}

}  // namespace leash::models
