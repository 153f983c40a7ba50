// A small file beside a key or a keyring, which holds something that must never go back.
#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "io/replace_file.h"

namespace leash::io {

// By $STATE_DIRECTORY. Empty without that.
std::filesystem::path state_folder();
// Where a node keeps its notes on that file: in `folder`, or beside the file if that is empty.
std::filesystem::path notes_on(const std::filesystem::path& file, std::string_view suffix,
                               const std::filesystem::path& folder = state_folder());
// Adds the mend to an error in writing such notes.
Error with_state_folder_advice(const Error& error);
// Whether this process may replace that file of notes. It writes nothing.
Result<> check_notes_writable(const std::filesystem::path& notes);

// A default `Mark` is the lowest. It can be compared for equality, and has:
//
//   static Result<Mark> load(const std::filesystem::path& file);
//   std::string text() const;
//   Mark raised_to(const Mark& given) const;  // It loses nothing of itself that still counts.
template <typename Mark>
class HighWaterMark {
 public:
  explicit HighWaterMark(std::filesystem::path file) : file_(std::move(file)) {}

  [[nodiscard]] const std::filesystem::path& file() const { return file_; }

  // Only a file that is known not to exist gives the lowest mark.
  [[nodiscard]] Result<Mark> read() const {
    if (std::error_code error; !std::filesystem::exists(file_, error) && !error) return Mark{};
    return Mark::load(file_);
  }

  // It reads the file again, which another process may share, and writes only if the mark rises.
  [[nodiscard]] Result<> raise(const Mark& given) const {
    return read().and_then([&](const Mark& noted) -> Result<> {
      const Mark raised = noted.raised_to(given);
      if (raised == noted) return {};
      return replace_file(file_, raised.text(), Readers::kEveryone);
    });
  }

 private:
  std::filesystem::path file_;
};

}  // namespace leash::io
