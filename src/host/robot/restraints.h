// What holds a robot back until somebody lifts it, and so has to outlast the process.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "guard/limits.h"
#include "host/robot/doorbell.h"
#include "host/robot/limit_file.h"
#include "io/warnings.h"

namespace leash::host {

// A change is in force at once. A thread of its own then saves it, and tries again each second
// while that fails. It also keeps looking at the disk, and saves again whatever has gone from
// there. Any thread or signal handler may read or change a value, and never waits.
class Restraints {
 public:
  // It is saved as an empty file.
  class Flag {
   public:
    void set(bool on);
    [[nodiscard]] bool is_set() const { return on_; }

   private:
    friend Restraints;
    const Doorbell* changed_ = nullptr;
    std::string file_;
    std::string if_inherited_;
    std::atomic<bool> on_;
    std::atomic<bool> inherited_;
    std::array<std::atomic<bool>, 2> unsaved_;  // Its last change may not be durable on that Shelf.
  };

  // `warn` hears what is inherited, and what cannot be saved. `clock` and `disk` must outlive it.
  // `disk` is the log's folder, which people move and empty, so `spare` is a folder for a second
  // copy. It is made once there is a restraint or a note, and whatever either of them holds is
  // inherited. But if a release that knows of no spare has run on `disk` since, that alone counts.
  Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn,
             const std::string& how_to_lift_limit, std::filesystem::path spare = {});
  // Saves what is left.
  ~Restraints();

  // For start-up, since it reads the disk. `if_inherited` is a sentence for the operator.
  Flag& add_flag(std::string file, std::string if_inherited);

  // A note says who gave the restraints. It is saved after them, so it may be the older. There is
  // one at most. The first call is for start-up, and gives what was saved, or an empty text. The
  // second is not for a signal handler.
  Result<std::string> open_note(std::string file);
  void set_note(std::string text);

  // Infinity lifts it. What is not above zero, NaN included, holds the robot still.
  void set_speed_limit(double m_s);
  [[nodiscard]] static std::int32_t to_limit_um_s(double m_s);
  [[nodiscard]] std::int32_t speed_limit_um_s() const { return limit_um_s_; }

  // What an earlier process set, and how to lift it. Empty if nothing is left of that.
  [[nodiscard]] std::string inherited() const;

 private:
  struct Shelf {
    std::size_t number;
    io::Disk& disk;
    LimitFile limit{disk};
    std::map<std::string, std::string> written;  // Texts, by their files.
  };

  Result<double> load_limit();
  void save(Instant now);
  Result<> save_spare(Instant now);
  Result<> save_on(Shelf& shelf, Instant now);
  Result<> save_flags(Shelf& shelf);
  Result<> save_note(Shelf& shelf);
  static Result<> save_text(Shelf& shelf, const std::string& file, std::string text);

  Shelf first_;
  const std::filesystem::path spare_folder_;
  const std::unique_ptr<io::Disk> spare_at_start_;  // For reading. Null if there was none.
  const bool spare_is_outdated_;
  const std::string pair_id_;  // Both shelves hold it, and no earlier backup does.
  std::unique_ptr<io::Disk> spare_disk_;
  std::optional<Shelf> spare_;
  bool told_of_spare_ = false;
  const io::Warn warn_;
  io::Warnings warnings_{warn_};
  std::atomic<std::int32_t> limit_um_s_ = guard::kNoSpeedLimit;
  std::atomic<bool> limit_inherited_ = false;
  std::string if_limit_inherited_;
  mutable std::mutex flags_mutex_;  // Guards the next three, but never across a call to the disk.
  std::deque<Flag> flags_;
  std::string note_file_;
  std::string note_;
  io::Loop loop_;
  io::Timer timer_{loop_, [this] { save(loop_.clock().now()); }};
  Doorbell changed_{loop_, [this] { save(loop_.clock().now()); }};
  std::jthread thread_;
};

// Beside `log_folder`, with ".restraints" after its name.
std::filesystem::path spare_folder_for(const std::filesystem::path& log_folder);

}  // namespace leash::host
