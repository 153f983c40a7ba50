#include "lab/sim/build_name.h"

#include "wire/messages.pb.h"
#include "wire/transport/datagram.h"

namespace leash::sim {

std::optional<std::string> with_simulated_build(std::string_view burst, std::string_view build) {
  if (burst.size() >= wire::kMaxDatagramBytes || burst.find(build) == burst.npos) return {};
  const std::optional<wire::Header> header = wire::read_header(burst);
  if (!header || header->piece) return {};
  wire::Envelope message;
  if (!message.ParseFromString(std::string(burst.substr(header->size())))) return {};
  if (message.heartbeat().telemetry().build() == build) {
    message.mutable_heartbeat()->mutable_telemetry()->set_build(std::string(kSimulatedBuild));
  } else if (message.offer().build() == build) {
    message.mutable_offer()->set_build(std::string(kSimulatedBuild));
  } else {
    return {};
  }
  return std::string(burst.substr(0, header->size())) + message.SerializeAsString();
}

}  // namespace leash::sim
