// libzmq would hide a lost connection, and send a request to whatever process came back. A slot
// must know of both, so this speaks the protocol on a Socket (journal/groot.md).
#include "models/remote/socket.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/try.h"
#include "models/client.h"
#include "models/formats/groot_format.h"
#include "models/formats/openpi_format.h"
#include "models/identity.h"

namespace leash::models {
namespace {

class GrootClient final : public Client {
 public:
  GrootClient(const Config& config, std::stop_token stop)
      : config_(config), stop_(std::move(stop)) {}

  Result<Reply> infer(const Tensors& inputs, Duration timeout, Duration /*budget*/) override {
    const std::string body = TRY(exchange(groot::request(config_, "get_action", inputs), timeout));
    Result<Tensors> outputs = openpi::unpack(body);
    if (!outputs) return Reply{.outputs = std::move(outputs), .failure = server::Failure::kError};
    if (outputs->size() == 1 && outputs->front().name == "error") {
      const std::string why = label_in(*outputs, "error").value_or("");
      return Reply{.outputs = fail("the model failed: {}", excerpt(why)),
                   .failure = server::Failure::kError};
    }
    const Result<std::string> version = label_in(*outputs, "model_version");
    if (!version) return Reply{tl::unexpected(version.error())};
    return Reply{
        .outputs = std::move(outputs), .version = *version, .names_version = !version->empty()};
  }

  // The server's `ping` would wait behind another connection's call.
  Result<> probe() override {
    if (!socket_) return connect(config_.timeout);
    char byte = 0;
    const bool silent =
        recv(socket_->stream().tcp.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 &&
        errno == EAGAIN;
    return silent ? Result<>() : fail("the model closed the connection, or spoke unasked");
  }

  void hang_up() override { socket_.reset(); }

  Result<std::string> compare_with_declared(const Tensors& inputs) override {
    const std::string modalities =
        TRY(exchange(groot::request(config_, "get_modality_config"), config_.timeout));
    return groot::compare_inputs(config_, modalities, inputs);
  }

 private:
  Result<> connect(Duration timeout) {
    socket_.emplace(stop_).expire_after(timeout);
    TRY(socket_->connect(config_, route_));
    TRY(write(groot::greeting(), ""));
    return groot::read_greeting(reader("waiting for ZeroMQ's greeting"));
  }

  Result<std::string> exchange(const std::string& request, Duration timeout) {
    if (socket_) socket_->expire_after(timeout);
    if (!socket_) TRY(connect(timeout));
    const std::string id = unique_id();
    TRY(write(groot::envelope(id, request.size()), request));
    groot::Response response = TRY(groot::read_response(reader("waiting for the model's reply")));
    if (response.id == id) return std::move(response.body);
    return fail("the reply has the id {}, not its request's, so it is another's answer",
                excerpt(response.id));
  }

  Result<> write(std::string_view head, std::string_view body) {
    const std::array parts{boost::asio::buffer(head), boost::asio::buffer(body)};
    return socket_->run("sending a request",
                        [&](auto end) { boost::asio::async_write(socket_->stream(), parts, end); });
  }

  groot::Reader reader(std::string_view doing) {
    return [this, doing](std::size_t size) -> Result<std::string> {
      std::string bytes(size, '\0');
      TRY(socket_->run(doing, [&](auto end) {
        boost::asio::async_read(socket_->stream(), boost::asio::buffer(bytes), end);
      }));
      return bytes;
    };
  }

  const Config& config_;
  std::stop_token stop_;
  Route route_;
  std::optional<Socket> socket_;
};

}  // namespace

std::unique_ptr<Client> groot_client(const Config& config, const std::stop_token& stop) {
  return std::make_unique<GrootClient>(config, stop);
}

}  // namespace leash::models
