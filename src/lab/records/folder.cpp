#include "lab/records/folder.h"

#include <isa-l/crc.h>

#include <array>
#include <fstream>
#include <iomanip>
#include <map>
#include <optional>
#include <set>
#include <sstream>

#include "base/try.h"
#include "io/disk/descriptor.h"

namespace leash::records {
namespace {

namespace fs = std::filesystem;

fs::path seal_file(const fs::path& dir) { return records_folder(dir) / "seal"; }

std::map<std::string, std::uintmax_t> file_sizes(const fs::path& dir) {
  std::map<std::string, std::uintmax_t> sizes;
  for (const auto& entry : fs::directory_iterator(records_folder(dir))) {
    if (entry.path().extension() == ".rec") sizes[entry.path().filename()] = entry.file_size();
  }
  return sizes;
}

// A file of its own, since earlier releases take each line of the seal for a record file.
fs::path sums_file(const fs::path& dir) { return records_folder(dir) / "sums"; }

std::optional<std::uint32_t> sum_of(const fs::path& file) {
  std::ifstream bytes(file, std::ios::binary);
  std::array<char, 16 << 10> part{};
  std::uint32_t sum = 0;
  while (bytes.read(part.data(), part.size()).gcount() > 0) {
    sum = crc32_gzip_refl(sum, reinterpret_cast<const unsigned char*>(part.data()), bytes.gcount());
  }
  return bytes.eof() ? std::optional(sum) : std::nullopt;
}

// What became of the scenario or a log after the run is no fault of the robots.
Result<> write_sums(const fs::path& dir) {
  std::set<fs::path> files{scenario_file(dir)};
  std::error_code none;
  for (const auto& entry : fs::recursive_directory_iterator(dir / "logs", none)) {
    if (entry.path().extension() == ".leashlog") files.insert(entry.path());
  }
  std::ostringstream sums;
  for (const fs::path& file : files) {
    const std::optional<std::uint32_t> sum = sum_of(file);
    if (!sum) return io::cannot("read", file);
    sums << *sum << ' ' << file.lexically_relative(dir) << '\n';
  }
  return write_text(sums_file(dir), sums.str());
}

Result<> check_sums(const fs::path& dir) {
  std::ifstream sums(sums_file(dir));
  std::uint32_t sum = 0;
  for (fs::path name; sums >> sum >> name;) {
    const std::optional<std::uint32_t> now = sum_of(dir / name);
    if (now == sum) continue;
    return fail("{} {}: copy the folder again", (dir / name).string(),
                now ? "has changed since the run ended" : "is missing or cannot be read");
  }
  return {};
}

}  // namespace

Result<> create_folder(const fs::path& dir, std::string_view scenario_toml) try {
  const bool earlier_run = fs::exists(scenario_file(dir));
  for (const char* name : {"report.json", "report.html", "logs", "records"}) {
    if (earlier_run) fs::remove_all(dir / name);
    if (fs::exists(dir / name)) {
      return fail("{} is in the way, and no run made it: choose another folder",
                  (dir / name).string());
    }
  }
  fs::create_directories(records_folder(dir));
  return write_text(scenario_file(dir), scenario_toml);
} catch (const fs::filesystem_error& error) {
  return io::cannot("prepare", dir, error.code());
}

Result<> write_id(const fs::path& dir, std::string_view id) {
  return write_text(records_folder(dir) / "id", id);
}

std::string read_id(const fs::path& dir) {
  std::string id;
  std::ifstream(records_folder(dir) / "id") >> id;
  return id;
}

Result<> seal_folder(const fs::path& dir) try {
  TRY(write_sums(dir));
  std::ostringstream seal;
  for (const auto& [name, size] : file_sizes(dir)) seal << size << ' ' << std::quoted(name) << '\n';
  return write_text(seal_file(dir), seal.str());
} catch (const fs::filesystem_error& error) {
  return io::cannot("seal", dir, error.code());
}

Result<std::vector<fs::path>> sealed_files(const fs::path& dir) try {
  std::ifstream seal(seal_file(dir));
  if (!seal) {
    return fail("{} is missing: the run did not finish, so its records are not whole",
                seal_file(dir).string());
  }
  auto sizes = file_sizes(dir);
  std::vector<fs::path> files;
  std::uintmax_t size = 0;
  for (std::string name; seal >> size >> std::quoted(name);) {
    files.push_back(records_folder(dir) / name);
    const auto found = sizes.extract(name);
    if (!found) return fail("{} is missing: copy the folder again", files.back().string());
    if (found.mapped() != size) {
      return fail("{} has {} bytes, but had {} when the run ended: copy the folder again",
                  files.back().string(), found.mapped(), size);
    }
  }
  if (!sizes.empty()) {
    return fail("{} does not list {}: the seal is damaged, or the file is from another run",
                seal_file(dir).string(), sizes.begin()->first);
  }
  return check_sums(dir).map([&] { return files; });
} catch (const fs::filesystem_error& error) {
  return io::cannot("read", dir, error.code());
}

std::optional<std::uint32_t> checksum_of(const fs::path& dir) { return sum_of(sums_file(dir)); }

fs::path records_folder(const fs::path& dir) { return dir / "records"; }

fs::path scenario_file(const fs::path& dir) { return records_folder(dir) / "scenario.toml"; }

fs::path log_folder(const fs::path& dir, std::string_view robot, int wipes) {
  return dir / "logs" / robot / std::to_string(wipes);
}

std::vector<fs::path> log_folders(const fs::path& dir, std::string_view robot) {
  std::map<int, fs::path> by_wipes;
  std::error_code none;
  for (const auto& entry : fs::directory_iterator(dir / "logs" / robot, none)) {
    int wipes = 0;
    if (std::istringstream(entry.path().filename()) >> wipes) by_wipes[wipes] = entry.path();
  }
  std::vector<fs::path> folders;
  folders.reserve(by_wipes.size());
  for (const auto& [wipes, folder] : by_wipes) folders.push_back(folder);
  return folders;
}

Result<> write_text(const fs::path& file, std::string_view text) {
  std::ofstream out(file, std::ios::binary);
  out << text;
  out.close();
  if (!out) return io::cannot("write", file);
  return {};
}

}  // namespace leash::records
