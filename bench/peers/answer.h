// The body of a peer's reply.
#pragma once

#include <string>
#include <utility>

#include "server/model.h"
#include "wire/transport/channel.h"

namespace leash::peers {

inline std::string answer_to(const wire::Request& request, const std::string& server,
                             server::RowOutput output) {
  wire::Answer answer;
  *answer.mutable_frame() = request.frame();
  answer.set_checksum(wire::checksum(request.observation()));
  answer.set_server(server);
  if (output) *answer.mutable_output() = std::move(*output);
  return answer.SerializeAsString();
}

}  // namespace leash::peers
