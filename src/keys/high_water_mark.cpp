#include "keys/high_water_mark.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

namespace leash::io {

std::filesystem::path state_folder() {
  const char* state = std::getenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  if (state == nullptr) return {};
  // systemd joins several with colons. A robot's last is the one that does not hold its log.
  const std::string_view all = state;
  const std::string_view last = all.substr(all.rfind(':') + 1);
  return last.empty() ? "." : last;
}

std::filesystem::path notes_on(const std::filesystem::path& file, std::string_view suffix,
                               const std::filesystem::path& folder) {
  return (folder.empty() ? file : folder / file.filename()).string().append(suffix);
}

Error with_state_folder_advice(const Error& error) {
  return {error.message +
          ". Without these notes, a withdrawn key could come back after a restart. Set "
          "STATE_DIRECTORY to a folder that this node may write, and that outlasts it"};
}

Result<> check_notes_writable(const std::filesystem::path& notes) {
  std::error_code error;
  const std::filesystem::path folder =
      std::filesystem::weakly_canonical(std::filesystem::absolute(notes, error), error)
          .parent_path();
  // The dot makes a file in the folder's place an error too.
  if (!error && faccessat(AT_FDCWD, (folder / ".").c_str(), W_OK | X_OK, AT_EACCESS) == 0)
    return {};
  return tl::unexpected(with_state_folder_advice({fmt::format(
      "{}: cannot write it: {}", notes.string(), error ? error.message() : std::strerror(errno))}));
}

}  // namespace leash::io
