#include "lab/sim/build_name.h"

#include <gtest/gtest.h>

#include "wire/messages.pb.h"
#include "wire/transport/datagram.h"

namespace leash::sim {
namespace {

std::string whole(const wire::Envelope& message) {
  std::string header(wire::kWholeHeaderBytes, '\0');
  wire::write_header({.sequence = 7}, header.data());
  return header + message.SerializeAsString();
}

std::string heartbeat_of(std::string_view build) {
  wire::Envelope message;
  message.mutable_heartbeat()->mutable_telemetry()->set_build(std::string(build));
  message.mutable_heartbeat()->mutable_telemetry()->set_plans(3);
  return whole(message);
}

std::string offer_of(std::string_view build) {
  wire::Envelope message;
  message.mutable_offer()->set_build(std::string(build));
  message.mutable_offer()->set_leaving(true);
  return whole(message);
}

TEST(BuildName, EveryBuildsMessagesAreTheSameInTheSimulator) {
  for (const std::string_view build : {"0.4.0+1a2b3c4", "0.10.0+1a2b3c4d-dirty"}) {
    EXPECT_EQ(with_simulated_build(heartbeat_of(build), build), heartbeat_of(kSimulatedBuild));
    EXPECT_EQ(with_simulated_build(offer_of(build), build), offer_of(kSimulatedBuild));
    EXPECT_EQ(with_simulated_build(offer_of(""), build), std::nullopt);
  }
}

}  // namespace
}  // namespace leash::sim
