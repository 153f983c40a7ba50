// What a robot under test joins: relays and a server on loopback, each on a thread of its own.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "keys/keys.h"
#include "log/read/course.h"
#include "wire/messages.pb.h"

namespace leash::test {

// False if `done` never came true. The limit is only there to end a test that has failed.
bool eventually(const std::function<bool()>& done);

// A list that threads share.
template <typename T>
class Shared {
 public:
  void add(T item) {
    const std::lock_guard lock(mutex_);
    items_.push_back(std::move(item));
  }
  std::vector<T> all() const {
    const std::lock_guard lock(mutex_);
    return items_;
  }
  bool any(const std::function<bool(const T&)>& test) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(items_, test);
  }

 private:
  mutable std::mutex mutex_;
  std::vector<T> items_;
};

// Removed with all that it holds.
class Folder {
 public:
  Folder();
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }
  std::filesystem::path write(const std::string& name, const std::string& text) const;

 private:
  std::filesystem::path path_;
};

// What a robot's log says.
struct Logged {
  std::vector<log::Row> rows;  // Without their schedules.
  std::vector<log::Record> records;

  [[nodiscard]] int count(log::Record::BodyCase kind) const;
  [[nodiscard]] log::Record last(log::Record::BodyCase kind) const {
    const auto found =
        std::ranges::find(records.rbegin(), records.rend(), kind, &log::Record::body_case);
    return found == records.rend() ? log::Record() : *found;
  }
};

Logged read_log(const std::filesystem::path& folder);

class Site {
 public:
  // The model answers everything at once, with two seconds of this.
  static constexpr Velocity kPlan{500'000, 250'000};
  // If the state has a value here, the model gives that as `done`, and as `copy`. It is also
  // done at once with an instruction that starts with "arrive".
  static constexpr int kDoneAt = 9;

  // The relays are "relay-0", "relay-1" and so on.
  explicit Site(int relays = 1);
  ~Site();

  [[nodiscard]] std::vector<std::string> addresses() const;
  [[nodiscard]] const Folder& folder() const { return folder_; }
  [[nodiscard]] const io::Keyring& keyring() const { return keyring_; }
  [[nodiscard]] const io::NodeKey& robot_key() const { return robot_key_; }
  // Its log is in folder() / "log". Plans last long, so that a busy machine still drives.
  [[nodiscard]] std::filesystem::path write_robot_config(int base_timeout_ms = 0,
                                                         const std::string& more = "") const;
  // What the model has been given.
  [[nodiscard]] const Shared<wire::Observation>& seen() const { return seen_; }

  // Both return once the node's loop has stopped by itself.
  void drain_relay(const std::string& name);
  void drain_server();

 private:
  struct Relay;
  struct Server;

  Folder folder_;
  io::Keyring keyring_ = io::new_keyring();
  io::NodeKey robot_key_;
  Shared<wire::Observation> seen_;
  std::vector<std::unique_ptr<Relay>> relays_;
  std::unique_ptr<Server> server_;
};

}  // namespace leash::test
