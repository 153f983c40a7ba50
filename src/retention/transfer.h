// What both ends of a transfer use.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "io/disk/disk.h"
#include "retention/transfer.pb.h"

namespace leash::retention {

// Only one piece is in flight, so this is all that a frame can find ahead of it on the radio.
inline constexpr std::size_t kPieceBytes = 16'000;
inline constexpr std::chrono::seconds kMessageWithin{60};
inline constexpr std::size_t kMaxMessageBytes = 64 * 1024;
inline constexpr std::uint64_t kMaxSegmentBytes = 64 << 20;

// With no checksum, it is only a question.
Request offer_of(const io::FileInfo& file, const std::string& sha256 = {});

// Whether an archive takes a file of this name and size.
Result<> check_segment(const io::FileInfo& file);

// Of a file as log::salvage() gives it.
struct Checksum {
  std::string sha256;
  std::optional<Error> bad_sector;
};
Result<Checksum> checksum_of(io::Disk& disk, const std::string& name);
// Fails at a bad sector.
Result<std::string> sha256_of(io::Disk& disk, const std::string& name);
std::string sha256_of(std::string_view bytes);

}  // namespace leash::retention
