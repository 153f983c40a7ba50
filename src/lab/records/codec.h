// Packs records into bytes. A record is its tag, a mask of the fields that differ from what the
// records before it predict, and those differences, all in protobuf's varints. A robot at rest
// costs two bytes a tick.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>
#include <isa-l/crc.h>

#include <array>
#include <bit>
#include <boost/mp11.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "lab/records/records.h"

namespace leash::records {

// A record file is a run of blocks. A block is this header, a robot's name (empty for the host's
// own records) and an Encoder's bytes. Because each block is about one robot, the audit can read a
// run of any size one robot at a time.
struct BlockHeader {
  std::uint32_t name_bytes = 0;
  std::uint32_t record_bytes = 0;
  std::uint32_t body_checksum = 0;    // Of the name and the records.
  std::uint32_t header_checksum = 0;  // Tells a damaged length from a write cut short by a kill.
};
static_assert(std::endian::native == std::endian::little);

inline std::uint32_t checksum(std::string_view bytes) {
  constexpr std::uint32_t kFormat = 1;
  return crc32_gzip_refl(kFormat, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

inline std::uint32_t checksum(const BlockHeader& header) {
  return checksum({reinterpret_cast<const char*>(&header), offsetof(BlockHeader, header_checksum)});
}

// A record's place in this list is its tag on disk.
using Kinds = std::tuple<Motor, Trip, Frame, Work, Answer, Plan, Life, Fault, HoldUp, Usage,
                         CellUse, LineUse, Punctuality, Order, Command, Takeover>;

template <typename Given, typename Record>
concept Is = std::is_same_v<std::remove_const_t<Given>, Record>;

// Steady fields tend to change as much as they last did. The others tend not to change. Those that
// surprise most often come first, so that the mask of surprises is mostly one byte.
auto steady_fields(auto& /*record*/) { return std::tie(); }
auto steady_fields(Is<Motor> auto& r) {
  return std::tie(r.at, r.sent, r.to_goal_um, r.velocity.linear_um_s, r.velocity.angular_urad_s,
                  r.base_before.linear_um_s, r.base_before.angular_urad_s, r.valid_until, r.tick);
}
auto steady_fields(Is<Frame> auto& r) { return std::tie(r.at, r.captured, r.frame); }

auto other_fields(Is<Motor> auto& r) {
  return std::tie(r.source, r.frame, r.trip, r.boot, r.discarded, r.between_ticks);
}
auto other_fields(Is<Trip> auto& r) { return std::tie(r.at, r.trip, r.ended, r.to_goal_um); }
auto other_fields(Is<Frame> auto& r) { return std::tie(r.boot); }
auto other_fields(Is<Work> auto& r) {
  return std::tie(r.at, r.server, r.boot, r.frame, r.ended, r.share_ppm);
}
auto other_fields(Is<Answer> auto& r) {
  return std::tie(r.at, r.server, r.frame, r.steps, r.boot, r.model_version, r.bad, r.step);
}
auto other_fields(Is<Plan> auto& r) { return std::tie(r.at, r.relay, r.boot, r.epoch, r.frame); }
auto other_fields(Is<Command> auto& r) {
  return std::tie(r.at, r.person, r.boot, r.frame, r.step, r.velocity.linear_um_s,
                  r.velocity.angular_urad_s);
}
auto other_fields(Is<Takeover> auto& r) { return std::tie(r.at, r.person, r.event); }
auto other_fields(Is<Life> auto& r) { return std::tie(r.at, r.node, r.event, r.in_crowd); }
auto other_fields(Is<Fault> auto& r) { return std::tie(r.at, r.index, r.kind, r.node, r.undone); }
auto other_fields(Is<Order> auto& r) { return std::tie(r.at, r.giver, r.event, r.id, r.relay); }
auto other_fields(Is<HoldUp> auto& r) { return std::tie(r.at, r.late); }
auto other_fields(Is<Usage> auto& r) {
  return std::tie(r.node, r.cpu, r.peak_memory_bytes, r.sent_bytes, r.received_bytes,
                  r.frame_bytes);
}
auto other_fields(Is<CellUse> auto& r) {
  return std::tie(r.radio, r.cell, r.sending, r.marked, r.collided, r.robot_time, r.packets,
                  r.aged_packets, r.lost_packets);
}
auto other_fields(Is<LineUse> auto& r) {
  return std::tie(r.place, r.inward, r.carried_bytes, r.dropped_bytes);
}
auto other_fields(Is<Punctuality> auto& r) {
  return std::tie(r.deliveries, r.late, r.missed, r.restarted);
}

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Every number is packed as 64 bits, and differences wrap around.
template <typename Number>
std::uint64_t to_bits(Number number) {
  if constexpr (std::is_same_v<Number, Instant>) {
    return to_bits(number.time_since_epoch());
  } else if constexpr (std::is_same_v<Number, Duration>) {
    return to_bits(number.count());
  } else {
    return static_cast<std::uint64_t>(number);
  }
}

template <typename Number>
Number from_bits(std::uint64_t bits) {
  if constexpr (std::is_same_v<Number, Instant>) {
    return Instant(from_bits<Duration>(bits));
  } else {
    return static_cast<Number>(bits);
  }
}

template <typename Field>
concept List = requires(Field field) {
  field.data();
};

// The last record of one kind, and how much its steady fields last changed.
template <typename Record>
struct Prediction {
  Record last;
  std::array<std::uint64_t, std::tuple_size_v<decltype(steady_fields(last))>> change{};
};

namespace mp = boost::mp11;
using Predictions = mp::mp_transform<Prediction, Kinds>;

class Encoder {
 public:
  template <typename Record>
  void add(const Record& record) {
    auto& [last, change] = std::get<Prediction<Record>>(predictions_);
    std::uint64_t mask = 0;
    std::size_t place = 0;
    bytes_.push_back(static_cast<char>(mp::mp_find<Kinds, Record>::value));
    const std::size_t mask_offset = bytes_.size();
    for_pairs(steady_fields(record), steady_fields(last),
              [&, &changes = change](const auto& field, auto& before) {
                const std::uint64_t now = to_bits(field) - to_bits(before);
                mask |= put_difference(now - std::exchange(changes[place], now)) << place;
                before = field;
                ++place;
              });
    for_pairs(other_fields(record), other_fields(last),
              [&](const auto& field, auto& before) { mask |= put(field, before) << place++; });
    put_varint(mask, mask_offset);
  }

  [[nodiscard]] std::string_view bytes() const { return bytes_; }

  void clear() {
    bytes_.clear();
    predictions_ = {};
  }

 private:
  template <typename Fields>
  static void for_pairs(Fields a, auto b, auto visit) {
    mp::mp_for_each<mp::mp_iota<mp::mp_size<Fields>>>(
        [&](auto place) { visit(std::get<place>(a), std::get<place>(b)); });
  }

  void put_varint(std::uint64_t value, std::size_t offset) {
    std::array<std::uint8_t, 10> varint;
    const std::uint8_t* end = CodedOutputStream::WriteVarint64ToArray(value, varint.data());
    bytes_.insert(offset, reinterpret_cast<const char*>(varint.data()), end - varint.data());
  }

  // These return 1 if they wrote anything.
  std::uint64_t put_difference(std::uint64_t difference) {
    if (difference == 0) return 0;
    put_varint(WireFormatLite::ZigZagEncode64(static_cast<std::int64_t>(difference)),
               bytes_.size());
    return 1;
  }

  template <typename Field>
  std::uint64_t put(const Field& field, Field& before) {
    if constexpr (List<Field>) {
      if (field == before) return 0;
      put_varint(field.size(), bytes_.size());
      bytes_.append(reinterpret_cast<const char*>(field.data()), field.size() * sizeof(field[0]));
      before = field;
      return 1;
    } else {
      return put_difference(to_bits(field) - to_bits(std::exchange(before, field)));
    }
  }

  std::string bytes_;
  Predictions predictions_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view bytes)
      : in_(reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  // Hands each record to `visit`. Returns false if the bytes are not an Encoder's.
  bool read_all(auto visit) {
    while (well_ && in_.BytesUntilLimit() > 0) {
      const std::uint64_t tag = get_varint();
      if (tag >= std::tuple_size_v<Kinds>) return false;
      mp::mp_with_index<std::tuple_size_v<Kinds>>(tag, [&](auto kind) {
        read(std::get<kind>(predictions_));
        if (well_) visit(std::as_const(std::get<kind>(predictions_).last));
      });
    }
    return well_;
  }

 private:
  template <typename Record>
  void read(Prediction<Record>& prediction) {
    const std::uint64_t mask = get_varint();
    std::size_t place = 0;
    mp::tuple_for_each(steady_fields(prediction.last), [&]<typename Field>(Field& field) {
      if ((mask >> place & 1) != 0) prediction.change[place] += get_difference();
      field = from_bits<Field>(to_bits(field) + prediction.change[place++]);
    });
    mp::tuple_for_each(other_fields(prediction.last), [&](auto& field) {
      if ((mask >> place++ & 1) != 0) get(field);
    });
  }

  std::uint64_t get_varint() {
    std::uint64_t value = 0;
    well_ &= in_.ReadVarint64(&value);
    return value;
  }

  std::uint64_t get_difference() { return WireFormatLite::ZigZagDecode64(get_varint()); }

  template <typename Field>
  void get(Field& field) {
    if constexpr (List<Field>) {
      const std::uint64_t count = get_varint();
      well_ = well_ && count <= in_.BytesUntilLimit() / sizeof(field[0]);
      if (!well_) return;
      field.resize(count);
      if (count > 0) in_.ReadRaw(field.data(), static_cast<int>(count * sizeof(field[0])));
    } else {
      field = from_bits<Field>(to_bits(field) + get_difference());
    }
  }

  CodedInputStream in_;
  bool well_ = true;
  Predictions predictions_;
};

}  // namespace leash::records
