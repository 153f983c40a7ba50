#include "lab/serving/connection.h"

#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <nlohmann/json.hpp>

#include "lab/serving/service.h"
#include "models/formats/kserve_format.h"
#include "models/formats/openpi_format.h"

namespace leash::lab {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace websocket = beast::websocket;
namespace kserve = models::kserve;
using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;

Response json_response(http::status status, const nlohmann::json& body) {
  Response response(status, 11,
                    body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  response.set(http::field::content_type, "application/json");
  return response;
}

Response infer(const Service& service, const Request& request, const std::stop_token& stop) {
  const Result<kserve::Message> call = kserve::unpack(
      kserve::Direction::kRequest, request.body(), std::string(request[kserve::kJsonBytesHeader]));
  if (!call) return json_response(http::status::bad_request, {{"error", call.error().message}});
  const Served outputs = call->timeout > 0s && service.infer_within
                             ? service.infer_within(call->tensors, call->timeout, stop)
                             : service.infer(call->tensors, stop);
  if (!outputs) {
    const bool is_error = outputs.error().kind == server::Failure::kError;
    return json_response(is_error ? http::status::internal_server_error : http::status::bad_request,
                         {{"error", outputs.error().message}});
  }
  if (outputs->empty()) {
    return json_response(http::status::service_unavailable, {{"error", "Request timeout expired"}});
  }
  const auto version = models::find_tensor(*outputs, "model_version");
  kserve::Body body =
      kserve::pack(kserve::Direction::kReply,
                   {call->id, std::string(kServedName),
                    version ? (*version)->strings.front() : service.version, *outputs});
  Response response(http::status::ok, 11, std::move(body.bytes));
  response.set(http::field::content_type, "application/octet-stream");
  response.set(kserve::kJsonBytesHeader, std::to_string(body.json_bytes));
  return response;
}

Response respond(const Service& service, const Request& request, const std::stop_token& stop) {
  const std::string model = fmt::format("/v2/models/{}", kServedName);
  const std::string target(request.target());
  if (target == model + "/infer") return infer(service, request, stop);
  if (target == model) {
    return json_response(http::status::ok, {{"name", kServedName}, {"platform", "leash"}});
  }
  if (target == model + "/ready" || target == "/v2/health/ready" || target == "/v2/health/live") {
    return {http::status::ok, 11};
  }
  return json_response(http::status::not_found, {{"error", "the only model is at " + model}});
}

constexpr std::size_t kMaxRequestBytes = 64 * 1024 * 1024;

void talk_kserve(const Service& service, Connection& connection) {
  constexpr std::size_t kReadBytes = 64 * 1024;
  beast::flat_buffer buffer;
  buffer.reserve(kReadBytes);
  for (bool keep_alive = true; keep_alive;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxRequestBytes);
    http::read_header(connection.socket, buffer, parser);
    http::read(connection.socket, buffer, parser);
    Response response = respond(service, parser.get(), connection.stop);
    keep_alive = parser.keep_alive();
    response.keep_alive(keep_alive);
    response.prepare_payload();
    http::write(connection.socket, response);
  }
}

void talk_openpi(const Service& service, Connection& connection) {
  websocket::stream<boost::asio::ip::tcp::socket&, false> stream(connection.socket);
  stream.read_message_max(kMaxRequestBytes);
  stream.accept();
  stream.binary(true);
  models::Tensors metadata;
  if (!service.version.empty()) {
    metadata.push_back({"model_version", models::Type::kText, {1}, {}, {service.version}});
  }
  models::Tensors greeting = service.metadata;
  greeting.insert(greeting.end(), metadata.begin(), metadata.end());
  stream.write(boost::asio::buffer(models::openpi::pack(greeting)));

  for (beast::flat_buffer request;; request.clear()) {
    stream.read(request);
    const Served inputs = models::openpi::unpack(beast::buffers_to_string(request.data()));
    Served outputs = inputs ? service.infer(*inputs, connection.stop) : inputs;
    if (!outputs) {
      stream.text(true);
      stream.write(boost::asio::buffer(outputs.error().message));
      return stream.close(websocket::close_code::internal_error);
    }
    if (!service.version_only_in_metadata && !models::find_tensor(*outputs, "model_version")) {
      outputs->insert(outputs->end(), metadata.begin(), metadata.end());
    }
    stream.write(boost::asio::buffer(models::openpi::pack(*outputs)));
  }
}

}  // namespace

Session session_for(models::Protocol protocol, Service service) {
  const auto talk = protocol == models::Protocol::kOpenpi ? talk_openpi : talk_kserve;
  return [talk, service = std::move(service)](Connection& connection) {
    try {
      talk(service, connection);
    } catch (const boost::system::system_error&) {
      // The client has gone.
    }
  };
}

}  // namespace leash::lab
