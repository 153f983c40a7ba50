// Carries a robot's orders::Set to the tick thread and to the disk.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "guard/schedule.h"
#include "host/robot/motors/limit_file.h"
#include "host/robot/motors/note.h"
#include "host/robot/motors/stop_latch.h"
#include "host/robot/threads/doorbell.h"
#include "io/disk/durability.h"
#include "io/token_bucket.h"
#include "io/warnings.h"
#include "orders/set.h"

namespace leash::host {

// A change is in force at once. A thread of its own then saves it, and tries again each second
// while that fails. It also keeps looking at the disk, and saves again whatever has gone from
// there. Any thread or signal handler may read or change a Flag, the hold or the limit, and never
// waits.
class Restraints {
 public:
  // It is saved as an empty file.
  class Flag {
   public:
    void set(bool on);
    [[nodiscard]] bool is_set() const { return on_; }

   private:
    friend Restraints;
    Restraints* all_ = nullptr;
    std::optional<orders::Key> key_;
    std::atomic<bool> raised_;  // Since the Set last heard of it.
    std::string file_;
    std::string if_inherited_;
    std::atomic<bool> on_;
    std::atomic<bool> inherited_;
    std::atomic<bool> changed_;      // Since `to_save_` last followed it.
    bool to_save_ = false;           // These three are the saving thread's.
    std::array<bool, 2> unsaved_{};  // Its last change may not be durable on that Shelf.
    io::TokenBucket lifts_;
  };

  // What a message tells the operator to do.
  struct HowTo {
    std::string lift_limit = "call set_speed_limit() with infinity";
    std::string lift_hold = "call set_hold() with false";
    std::string clear_fault = "call clear_fault()";
    std::string lift_others = "delete restraints.json from both its folders, with the robot off";
  };
  struct InForce : orders::Strictest {
    bool unsaved = false;           // A restart would find the robot freer than it is.
    bool awaits_stop_node = false;  // A stop that `stopped` leaves out, since the base knows why.
    guard::RimLimit rim;
  };

  // `warn` hears what is inherited, and what cannot be saved. `clock` and `disk` must outlive it.
  // `disk` is the log's folder, which people move and empty, so `spare` is a folder for a second
  // copy. It is made once there is a restraint or a note, and whatever either of them holds is
  // inherited.
  Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn, const HowTo& how_to,
             std::filesystem::path spare = {});
  // Saves what is left.
  ~Restraints();

  // For start-up, since it reads the disk. `if_inherited` is a sentence for the operator.
  // It is in the Set as a fault of the base, unless it only marks what is there already.
  Flag& add_flag(std::string file, std::string if_inherited);
  Flag& add_mark(std::string file, std::string if_inherited);

  // A note says who gave the restraints. It is saved after them, so it may be the older. The first
  // call is for start-up, and gives what was saved, or an empty text. The second is not for a
  // signal handler.
  Result<std::string> open_note(const std::string& file);
  void set_note(const std::string& file, std::string text);

  // Stands for every restraint, lift and note so far, but for those that are saved late on purpose.
  using Receipt = std::uint64_t;
  Receipt ask_for_receipt();
  [[nodiscard]] bool has_saved(Receipt receipt) const { return saved_receipts_ >= receipt; }
  // For an exit. It saves all, with nothing put off. False if the disk has not answered in time.
  bool flush(Duration patience);
  // Neither copy took the last save.
  [[nodiscard]] bool saving_fails() const { return saving_fails_; }

  // These two are the robot's own software's.
  void set_hold(bool hold);
  // Infinity lifts it. What is not above zero, NaN included, holds the robot still.
  void set_speed_limit(double m_s);
  [[nodiscard]] static std::int32_t to_limit_um_s(double m_s);
  [[nodiscard]] std::int32_t speed_limit_um_s() const { return limit_um_s_; }

  // Any thread but the tick thread may read or change the whole Set, in `change`.
  void change(const std::function<void(orders::Set&)>& change);
  // For the tick thread, once a tick. It has every hold and stop since the last call, however
  // short, but no Flag: whoever adds one obeys it.
  InForce take();

  [[nodiscard]] orders::Strictest strictest();
  // What stands and whose it is, a phrase for each. `only_at_rest` leaves out limits above zero.
  [[nodiscard]] std::vector<std::string> standing(bool only_at_rest = false);
  // What an earlier process set, and how to lift it. Empty if nothing is left of that.
  [[nodiscard]] std::string inherited() const;

 private:
  struct Shelf {
    std::size_t number;
    io::Disk& disk;
    LimitFile limit{disk};
    std::map<std::string, std::string> written;  // Texts, by their files.
    std::unique_ptr<io::File> list_draft;        // Made ahead, which saves the list a sync.
  };
  using Notes = std::map<std::string, Note>;  // By their files.

  Result<double> load_limit();
  void load_list();
  Flag& add(std::string file, std::string if_inherited, std::optional<orders::Key> key);
  void note_change(bool stricter);
  void read_atomics();
  void write_atomics(const orders::Set& before);
  void update_list(Instant now);
  void update_flags(Instant now);
  void note_saved(std::uint64_t tightenings);
  void save();
  void save_stricter(Instant now);
  Result<> save_spare(Instant now, const Notes& notes);
  Result<> save_on(Shelf& shelf, Instant now, const Notes& notes);
  Result<> save_flags(Shelf& shelf);
  Result<> save_list(Shelf& shelf, Instant now);
  Result<> save_text(Shelf& shelf, Instant now, const std::string& file, std::string text);

  Shelf first_;
  const std::filesystem::path spare_folder_;
  const io::Volume spare_volume_{spare_folder_};
  const std::unique_ptr<io::Disk> spare_at_start_;  // For reading. Null if there was none.
  std::unique_ptr<io::Disk> spare_disk_;
  std::optional<Shelf> spare_;
  bool told_of_spare_ = false;
  const io::Warn warn_;
  io::Warnings warnings_{warn_};
  std::atomic<std::int32_t> limit_um_s_ = guard::kNoSpeedLimit;
  std::atomic<bool> limit_inherited_ = false;
  std::string if_limit_inherited_;
  const std::string how_to_lift_others_;
  std::atomic<bool> held_since_tick_ = false;
  // What the Set has besides the flags and the software's own.
  StopLatch others_hold_;
  StopLatch others_stop_;
  StopLatch nodes_stop_;
  std::atomic<std::int32_t> others_limit_um_s_ = guard::kNoSpeedLimit;
  std::atomic<guard::RimLimit> rim_{{}};
  // How often the robot has been restrained further, and how many of those a restart would find.
  std::atomic<std::uint64_t> tightenings_ = 0;
  std::atomic<std::uint64_t> saved_tightenings_ = 0;
  std::atomic<bool> saving_fails_ = false;
  std::uint64_t awaited_tightenings_ = 0;  // These two are the tick thread's.
  Tick ticks_unsaved_ = 0;
  std::atomic<Receipt> receipts_ = 0;
  std::atomic<Receipt> saved_receipts_ = 0;
  std::string list_;  // These six are the saving thread's. Empty while there has been no list.
  const Shelf* writes_list_ = nullptr;
  std::uint64_t tried_tightenings_ = 0;
  Duration
      lead_{};  // Over the clock. After an hour every limit is steady, and no lift is rationed.
  Instant list_ages_at_;
  io::TokenBucket exact_lists_;
  mutable std::mutex flags_mutex_;  // Guards the next five, but never across a call to the disk.
  orders::Set set_;
  orders::Set listed_{0};  // What `list_` was made from.
  std::deque<Flag> flags_;
  Notes notes_;
  Notes last_numbers_;  // With no texts.
  io::Loop loop_;
  io::Timer timer_{loop_, [this] { save(); }};
  Doorbell changed_{loop_, [this] { save(); }};
  Flag* held_ = nullptr;
  std::jthread thread_;
};

// Beside `log_folder`, with ".restraints" after its name.
std::filesystem::path spare_folder_for(const std::filesystem::path& log_folder);

// The file of each mark that stands for a stop begins so.
inline constexpr std::string_view kStopMark = "stopped";

// What a robot with that log would inherit, but for its base's faults. It writes nothing.
Result<orders::Set> read_saved_restraints(const std::filesystem::path& log_folder);

}  // namespace leash::host
