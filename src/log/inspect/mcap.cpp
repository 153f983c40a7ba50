#include "log/inspect/mcap.h"

#include <isa-l/crc.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cassert>
#include <type_traits>

namespace leash::log {
namespace {

constexpr std::string_view kMagic = "\x89MCAP0\r\n";
constexpr std::size_t kChunkBytes = 1 << 20;
constexpr std::uint32_t kNoCrc = 0;

enum class Op : std::uint8_t {
  kHeader = 0x01,
  kFooter = 0x02,
  kSchema = 0x03,
  kChannel = 0x04,
  kMessage = 0x05,
  kChunk = 0x06,
  kMessageIndex = 0x07,
  kChunkIndex = 0x08,
  kStatistics = 0x0b,
  kDataEnd = 0x0f,
};

struct Raw {
  std::string_view bytes;
};

// A number is little-endian at its type's width. Strings, arrays and maps follow a 32-bit length.
template <typename Field>
void put(std::string& out, const Field& field) {
  if constexpr (std::is_same_v<Field, Raw>) {
    out += field.bytes;
  } else if constexpr (std::is_convertible_v<Field, std::string_view>) {
    put(out, static_cast<std::uint32_t>(std::string_view(field).size()));
    out += field;
  } else {
    static_assert(std::endian::native == std::endian::little);
    out.append(reinterpret_cast<const char*>(&field), sizeof field);
  }
}

void put_all(std::string& out, const auto&... fields) { (put(out, fields), ...); }

std::string join(const auto&... fields) {
  std::string out;
  put_all(out, fields...);
  return out;
}

std::string record(Op op, const auto&... fields) {
  const std::string content = join(fields...);
  return join(op, std::uint64_t{content.size()}, Raw{content});
}

std::string compress(const std::string& bytes) {
  std::string packed(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 1);
  assert(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

}  // namespace

McapWriter::McapWriter(std::ostream& out, Profile profile)
    : out_(out), is_ros_(profile == Profile::kRos2) {
  write(join(Raw{kMagic}) + record(Op::kHeader, is_ros_ ? "ros2" : "", "leash"));
}

McapWriter::Channel McapWriter::add_channel(std::string_view topic, std::string_view schema_name,
                                            std::string_view schema) {
  const auto id = static_cast<Channel>(counts_.size() + 1);  // Its schema's too.
  counts_[id] = 0;
  const std::string schema_record =
      record(Op::kSchema, id, schema_name, is_ros_ ? "ros2msg" : "jsonschema", schema);
  const std::string channel_record = record(Op::kChannel, id, id, topic, is_ros_ ? "cdr" : "json",
                                            is_ros_ ? join("offered_qos_profiles", "") : "");
  schemas_ += schema_record;
  channels_ += channel_record;
  write(schema_record + channel_record);
  return id;
}

void McapWriter::add_message(Channel channel, WallTime time, std::string_view data) {
  const std::uint64_t ns = std::max(time, WallTime{}).time_since_epoch() / 1ns;
  for (Span* span : {&whole_, &chunk_span_}) {
    *span = {std::min(span->first_ns, ns), std::max(span->last_ns, ns)};
  }
  put_all(message_indexes_[channel], ns, std::uint64_t{chunk_.size()});
  const auto sequence = static_cast<std::uint32_t>(++counts_[channel]);
  const std::uint64_t bytes = sizeof channel + sizeof sequence + 2 * sizeof ns + data.size();
  put_all(chunk_, Op::kMessage, bytes, channel, sequence, ns, ns, Raw{data});
  if (chunk_.size() >= kChunkBytes) write_chunk();
}

void McapWriter::write_chunk() {
  if (chunk_.empty()) return;
  const std::string packed = compress(chunk_);
  const std::uint64_t size = chunk_.size();
  const std::uint64_t packed_size = packed.size();
  const std::uint32_t crc =
      crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(chunk_.data()), size);
  const auto [first_ns, last_ns] = chunk_span_;
  const std::uint64_t chunk_at = offset_;
  write(record(Op::kChunk, first_ns, last_ns, size, crc, "zstd", packed_size, Raw{packed}));

  const std::uint64_t indexes_at = offset_;
  std::string index_offsets;
  for (const auto& [channel, entries] : message_indexes_) {
    index_offsets += join(channel, offset_);
    write(record(Op::kMessageIndex, channel, entries));
  }
  chunk_indexes_ += record(Op::kChunkIndex, first_ns, last_ns, chunk_at, indexes_at - chunk_at,
                           index_offsets, offset_ - indexes_at, "zstd", packed_size, size);
  ++chunks_;
  chunk_.clear();
  chunk_span_ = {};
  message_indexes_.clear();
}

void McapWriter::finish() {
  write_chunk();
  write(record(Op::kDataEnd, kNoCrc));

  std::uint64_t messages = 0;
  std::string counts;
  for (const auto& [channel, count] : counts_) {
    messages += count;
    counts += join(channel, count);
  }
  const std::uint64_t summary_at = offset_;
  const std::uint32_t none = 0;  // Attachments, and metadata.
  write(schemas_ + channels_ + chunk_indexes_);
  write(record(Op::kStatistics, messages, static_cast<std::uint16_t>(counts_.size()),
               static_cast<std::uint32_t>(counts_.size()), none, none, chunks_,
               std::min(whole_.first_ns, whole_.last_ns), whole_.last_ns, counts));
  write(record(Op::kFooter, summary_at, std::uint64_t{0}, kNoCrc) + join(Raw{kMagic}));
}

void McapWriter::write(const std::string& bytes) {
  out_ << bytes;
  offset_ += bytes.size();
}

}  // namespace leash::log
