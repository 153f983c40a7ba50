// Writes an MCAP file (mcap.dev/spec) in indexed zstd chunks.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <ostream>
#include <string>
#include <string_view>

#include "base/time.h"

namespace leash::log {

class McapWriter {
 public:
  enum class Channel : std::uint16_t {};

  enum class Profile : std::uint8_t { kJson, kRos2 };

  explicit McapWriter(std::ostream& out, Profile profile = Profile::kJson);

  // `schema` is a JSON Schema, or a ROS 2 definition.
  Channel add_channel(std::string_view topic, std::string_view schema_name,
                      std::string_view schema);
  // In any order of time.
  void add_message(Channel channel, WallTime time, std::string_view data);
  void finish();

 private:
  struct Span {
    std::uint64_t first_ns = std::numeric_limits<std::uint64_t>::max();
    std::uint64_t last_ns = 0;
  };

  void write(const std::string& bytes);
  void write_chunk();

  std::ostream& out_;
  bool is_ros_;
  std::uint64_t offset_ = 0;
  std::string schemas_;  // Like the next two: records that the summary holds.
  std::string channels_;
  std::string chunk_indexes_;
  std::map<Channel, std::uint64_t> counts_;
  std::uint32_t chunks_ = 0;
  Span whole_;

  std::string chunk_;
  Span chunk_span_;
  std::map<Channel, std::string> message_indexes_;
};

}  // namespace leash::log
