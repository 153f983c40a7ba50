// What a robot asks of the log archive.
#include <cassert>

#include "archive/intake.h"
#include "log/block.h"
#include "log/segment.h"
#include "retention/transfer.h"
#include "rig/disk/memory_disk.h"
#include "target.h"

namespace leash::fuzz {
namespace {

// Each request follows a byte that gives its size.
Inputs one_upload() {
  const std::string name = log::segment_name(1, BootId{1});
  const std::string segment = log::encode_block("some bytes");
  io::MemoryDisk disk;
  disk.create(name).value()->append(segment);
  retention::Request offer;
  offer.mutable_offer()->set_name(name);
  offer.mutable_offer()->set_bytes(segment.size());
  offer.mutable_offer()->set_sha256(retention::sha256_of(disk, name).value());
  retention::Request piece;
  piece.set_piece(segment);
  retention::Request clip = offer;
  clip.mutable_offer()->set_name("0000000001-0000000000000001-0000000001.leashclip");
  clip.mutable_offer()->mutable_part()->set_bytes(segment);
  std::string input;
  for (const retention::Request& request : {offer, piece, offer, clip}) {
    input += static_cast<char>(request.ByteSizeLong()) + request.SerializeAsString();
  }
  return {input};
}

const Target kArchive("archive", 20'000, one_upload, [](std::string_view input) {
  io::MemoryDisk disk;
  archive::Intake intake(disk, [](const std::string&) {});
  retention::Request request;
  for (Bytes bytes(input); !bytes.spent();) {
    request.ParseFromString(std::string(bytes.take(bytes.number())));
    if (!intake.take(request)) break;
  }
  const std::vector<io::FileInfo> files = disk.list().value();
  for (const io::FileInfo& file : files) assert(file.name.find('/') == std::string::npos);
});

}  // namespace
}  // namespace leash::fuzz
