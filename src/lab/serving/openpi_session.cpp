#include "lab/serving/connection.h"

#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "lab/serving/service.h"
#include "models/openpi_format.h"

namespace leash::lab {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;

void talk_openpi(const Service& service, Connection& connection) try {
  websocket::stream<boost::asio::ip::tcp::socket&, false> stream(connection.socket);
  stream.accept();
  stream.binary(true);
  models::Tensors metadata;
  if (!service.version.empty()) {
    metadata.push_back({"model_version", models::Type::kText, {1}, {}, {service.version}});
  }
  stream.write(boost::asio::buffer(models::openpi::pack(metadata)));

  for (beast::flat_buffer request;; request.clear()) {
    stream.read(request);
    const Served inputs = models::openpi::unpack(beast::buffers_to_string(request.data()));
    const Served outputs = inputs ? service.infer(*inputs, connection.stop) : inputs;
    if (!outputs) {
      stream.text(true);
      stream.write(boost::asio::buffer(outputs.error().message));
      return stream.close(websocket::close_code::internal_error);
    }
    stream.write(boost::asio::buffer(models::openpi::pack(*outputs)));
  }
} catch (const boost::system::system_error&) {
  // The client has gone.
}

}  // namespace

Session openpi_session(Service service) {
  return
      [service = std::move(service)](Connection& connection) { talk_openpi(service, connection); };
}

}  // namespace leash::lab
