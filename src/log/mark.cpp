#include "log/mark.h"

#include "log/batches.h"
#include "log/block.h"

namespace leash::log {

void write_mark(io::Disk& disk, const Extent& extent) {
  constexpr std::size_t kBytes = 64;  // Each covers the last, and the file's size never changes.
  Batch batch;
  *batch.mutable_recap()->mutable_previous_extent() = extent;
  std::string block = encode_block(batch.SerializeAsString());
  block.resize(kBytes);
  disk.jot(kMarkName, block);
}

std::optional<Extent> read_mark(io::Disk& disk) {
  BatchScanner scanner(disk, kMarkName, 0);
  if (!scanner.next()) return std::nullopt;
  return scanner.batch().recap().previous_extent();
}

}  // namespace leash::log
