#include "models/remote/socket.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/try.h"
#include "models/client.h"
#include "models/formats/kserve_format.h"
#include "models/identity.h"

namespace leash::models {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;

constexpr int kMostUnasked = 64;

tl::unexpected<Error> refusal(const Response& response) {
  return fail("the model answered with status {}: {}", response.result_int(),
              excerpt(response.body()));
}

// A status that is not listed means that the model is gone, or comes from a proxy that gave up
// while it works on.
std::optional<server::Failure::Kind> failure_in(const Response& response) {
  const auto says = [&](std::string_view words) {
    return response.body().find(words) != std::string::npos;
  };
  switch (response.result()) {
    case http::status::bad_request:
      // Triton before 2.42 gives this status for every error.
      if (says("Exceeds maximum queue size") || says("Request timeout expired")) {
        return server::Failure::kBusy;
      }
      [[fallthrough]];
    case http::status::unprocessable_entity:
      return server::Failure::kRejected;
    case http::status::payload_too_large:
    case http::status::internal_server_error:
      return server::Failure::kError;
    // Triton answers so when its queue is full, or a request's timeout has passed there.
    case http::status::service_unavailable:
    case http::status::too_many_requests:
      return server::Failure::kBusy;
    default:
      return std::nullopt;
  }
}

class KserveClient final : public Client {
 public:
  KserveClient(const Config& config, std::stop_token stop)
      : config_(config), stop_(std::move(stop)) {}

  Result<Reply> infer(const Tensors& inputs, Duration timeout, Duration budget) override {
    const std::string id = unique_id();
    const kserve::Message call{.id = id, .tensors = inputs, .timeout = budget};
    Request request(http::verb::post, config_.url.path + "/infer", 11);
    if (config_.tensors == Encoding::kJson) {
      request.body() = kserve::pack_json(call);
      request.set(http::field::content_type, "application/json");
    } else {
      kserve::Body body = kserve::pack(kserve::Direction::kRequest, call);
      request.body() = std::move(body.bytes);
      request.set(http::field::content_type, "application/octet-stream");
      request.set(kserve::kJsonBytesHeader, std::to_string(body.json_bytes));
    }

    const Result<Response> response = exchange(request, timeout);
    if (!response) return tl::unexpected(response.error());
    if (const auto failure = failure_in(*response)) {
      const bool may_be_gone = response->result() == http::status::service_unavailable;
      const Result<> ready = may_be_gone ? probe() : Result<>();
      return ready.map([&] { return Reply{.outputs = refusal(*response), .failure = *failure}; });
    }
    if (response->result() != http::status::ok) return refusal(*response);
    Result<kserve::Message> reply =
        kserve::unpack(kserve::Direction::kReply, response->body(),
                       std::string((*response)[kserve::kJsonBytesHeader]));
    // The model has finished, and may have choked on one row, as when it writes a bare NaN.
    if (!reply) {
      hang_up();
      return Reply{.outputs = tl::unexpected(reply.error()), .failure = server::Failure::kError};
    }
    if (reply->id != id) {
      hang_up();
      return Reply{
          fail("the reply has the id {}, not its request's: the model must echo each id, and "
               "nothing on the way may mix up replies",
               excerpt(reply->id))};
    }
    return with_version(std::move(*reply));
  }

  Result<> probe() override {
    // A gateway's rate limit says nothing of the model.
    return get("/ready", http::status::too_many_requests).map([](const std::string&) {});
  }

  void hang_up() override { socket_.reset(); }

  Result<std::string> compare_with_declared(const Tensors& inputs) override {
    return get("").and_then(
        [&](const std::string& metadata) { return kserve::compare_inputs(metadata, inputs); });
  }

 private:
  // An ensemble keeps its own version while the models in it load new weights.
  Result<Reply> with_version(kserve::Message message) {
    Reply reply{.outputs = std::move(message.tensors),
                .version = message.model_version,
                .names_version = !message.model_version.empty(),
                .model = std::move(message.model_name)};
    if (!is_ensemble_) {
      if (unasked_ > 0) {
        --unasked_;
        return reply;
      }
      Request request(http::verb::get, config_.url.path, 11);
      const Response metadata = TRY(exchange(request, config_.timeout));
      if (may_pass(metadata.result())) {
        if (config_.cannot_name.has(Unnamed::kVersion)) {
          reply.names_version = false;
          return reply;
        }
        return Reply{.outputs = fail("only the model's metadata can say whether it is an ensemble, "
                                     "and {}. Mend that, or add \"version\" to model.cannot_name",
                                     refusal(metadata).value().message),
                     .failure = failure_in(metadata).value_or(server::Failure::kError)};
      }
      if (metadata.result() != http::status::ok) {
        unasked_ = std::exchange(refusals_, std::min(refusals_ + 1, kMostUnasked));
        return reply;
      }
      is_ensemble_ = kserve::is_ensemble(metadata.body());
    }
    if (!*is_ensemble_) return reply;
    const Result<std::string> inner = label_in(*reply.outputs, "model_version");
    if (!inner) return Reply{tl::unexpected(inner.error())};
    reply.names_version = !inner->empty();
    if (reply.names_version) reply.version = *inner;
    if (reply.names_version || config_.cannot_name.has(Unnamed::kVersion)) return reply;
    return Reply{
        fail("the model is an ensemble, whose version stays the same when a model in it loads new "
             "weights. Give it an output \"model_version\" that names those weights, or add "
             "\"version\" to model.cannot_name")};
  }

  // Any other refusal holds up no reply, since a gateway may serve no metadata.
  static bool may_pass(http::status status) {
    using enum http::status;
    return status == request_timeout || status == too_many_requests ||
           (status >= internal_server_error && status != not_implemented);
  }

  Result<std::string> get(const std::string& path, http::status also_well = http::status::ok) {
    Request request(http::verb::get, config_.url.path + path, 11);
    Result<Response> response = exchange(request, config_.timeout);
    if (!response) return tl::unexpected(response.error());
    if (response->result() != http::status::ok && response->result() != also_well) {
      return fail("GET {}{}: {}", config_.url.path, path, refusal(*response).value().message);
    }
    return std::move(response->body());
  }

  Result<Response> exchange(Request& request, Duration timeout) {
    request.set(http::field::host, config_.url.authority);
    if (const std::string key = config_.authorization("Bearer"); !key.empty()) {
      request.set(http::field::authorization, key);
    }
    request.prepare_payload();
    boost::beast::flat_buffer buffer;
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxReplyBytes);

    const bool is_new = !socket_;
    Socket& socket = is_new ? socket_.emplace(stop_) : *socket_;
    socket.expire_after(timeout);
    Result<> done = is_new ? socket.connect(config_, route_) : Result<>();
    const auto then = [&](std::string_view doing, auto start) {
      if (done) done = socket.run(doing, start);
    };
    Stream& stream = socket.stream();
    then("sending a request", [&](auto end) { http::async_write(stream, request, end); });
    // The header is read alone because Beast 1.74 otherwise overlooks the body's limit.
    then("waiting for the model's reply",
         [&](auto end) { http::async_read_header(stream, buffer, parser, end); });
    then("reading the model's reply",
         [&](auto end) { http::async_read(stream, buffer, parser, end); });
    // Proxies close a connection every so many requests. Each reply brings its own version.
    if (!done || !parser.keep_alive()) socket_.reset();
    return done.map([&] { return parser.release(); });
  }

  const Config& config_;
  std::stop_token stop_;
  Route route_;
  std::optional<Socket> socket_;
  std::optional<bool> is_ensemble_;
  // Of the metadata. The more there were, the likelier it is that none is served.
  int refusals_ = 0;
  int unasked_ = 0;  // So many more replies pass before it is asked for again.
};

}  // namespace

std::unique_ptr<Client> kserve_client(const Config& config, const std::stop_token& stop) {
  return std::make_unique<KserveClient>(config, stop);
}

}  // namespace leash::models
