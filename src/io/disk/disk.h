// One flat folder of files that grow. Real disks, the simulator and injected faults all stand
// behind it. Every call blocks.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::io {

// One thread at a time uses a File. Closing it syncs nothing.
class File {
 public:
  virtual ~File() = default;

  // Until the next sync, a power cut may lose these bytes or any part of them.
  virtual Result<> append(std::string_view bytes) = 0;
  // After a failure, what was appended since the last good sync stays in doubt for ever. It also
  // fails if the file has been removed, moved or cut short, since no reader would find the bytes.
  virtual Result<> sync() = 0;
  // A hint that makes syncs cheaper until the file holds `bytes`. Readers may then find zeros after
  // what was appended: until the file is closed, or for good after a crash.
  virtual void reserve(std::uint64_t /*bytes*/) {}
};

struct FileInfo {
  std::string name;
  std::uint64_t bytes = 0;
};

// Several threads may call a Disk at once.
class Disk {
 public:
  virtual ~Disk() = default;

  // Makes an empty file whose name survives a power cut. Fails if the name is taken.
  virtual Result<std::unique_ptr<File>> create(const std::string& name) = 0;
  // Opens a file that is there, to append to it.
  virtual Result<std::unique_ptr<File>> extend(const std::string& name) {
    return fail("cannot extend {} here", name);
  }
  // Atomic, and durable on return. Replaces `to`.
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  // A power cut may bring the file back. Removing a file that is not there succeeds.
  virtual Result<> remove(const std::string& name) = 0;
  // Makes durable what is now under this name, whoever put it there: a file's bytes, or that there
  // is no such file. The next read of it comes from the disk, and not from a cache.
  virtual Result<> settle(const std::string& name) { return fail("cannot sync {} here", name); }

  // In order of name.
  virtual Result<std::vector<FileInfo>> list() = 0;
  // Nothing if there is no such file. A disk that can do better than list() should.
  virtual Result<std::optional<std::uint64_t>> size_of(const std::string& name) {
    return list().map([&](const std::vector<FileInfo>& files) {
      const auto file = std::ranges::find(files, name, &FileInfo::name);
      return file == files.end() ? std::nullopt : std::optional(file->bytes);
    });
  }
  // Gives fewer than `bytes` only at the file's end.
  virtual Result<std::string> read(const std::string& name, std::uint64_t offset,
                                   std::size_t bytes) = 0;
  virtual Result<std::uint64_t> free_bytes() = 0;
  // Whether a File is known to be open on it, in any process.
  virtual bool being_written(const std::string& /*name*/) { return false; }
  // Where that File's bytes begin that a power cut could still take. None if there is no such File.
  virtual std::optional<std::uint64_t> unsynced_from(const std::string& /*name*/) { return {}; }
  // Writes over the start of a file, which it makes if need be, and syncs nothing. It outlasts a
  // kill. It may fail with no word, and a power cut may undo or tear it.
  virtual void jot(const std::string& /*name*/, std::string_view /*bytes*/) {}
};

}  // namespace leash::io
