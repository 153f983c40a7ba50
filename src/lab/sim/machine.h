// One simulated computer, and the life of the node's process on it.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "lab/records/writer.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "lab/sim/order_disk.h"
#include "lab/sim/port.h"
#include "lab/world/camera.h"
#include "orders/carrier.h"

namespace leash::sim {

// A part of the fleet that one thread at a time runs: all that its machines share.
struct alignas(64) Shard {
  lab::Picture& picture(std::size_t bytes) {
    return pictures.try_emplace(bytes, bytes).first->second;
  }

  const lab::Scenario& scenario;
  const std::filesystem::path dir;
  records::Writer records;
  Mailboxes& mailboxes;
  std::size_t index = 0;
  Agenda agenda;
  Fabric fabric{scenario, mailboxes, index, agenda};
  std::map<std::size_t, lab::Picture> pictures;  // By size.
};

class Machine : private PortOwner {
 public:
  Machine(Shard& shard, NodeIndex index);

  // A fault of the scenario has just been made or undone.
  void on_fault(const lab::Fault& fault, bool made);
  // The run is over: the process will not start again. A robot is asked to exit.
  void retire();
  // Kills what still runs, and leaves the last records.
  virtual Result<> finish();
  // The robots whose plans pass through it now.
  [[nodiscard]] virtual std::uint32_t steered() const { return 0; }

 protected:
  // An alarm of the process, which dies with it.
  class Timer final : private Alarm {
   public:
    enum class Kind : std::uint8_t {
      kPlain,    // It waits while the process is frozen.
      kRoutine,  // Likewise. While the machine dozes, it rings only when something else wakes that.
      kHardware,  // As kRoutine, but a freeze does not stop it.
    };

    Timer(Machine& machine, std::function<void()> task, Kind kind = Kind::kPlain);

    void set(Duration at);
    // By the node's own clock.
    void set(Instant reading);
    [[nodiscard]] Duration due() const { return due_; }

   private:
    friend class Machine;

    void ring() override;
    void foresee() const override { fetch(&machine_, kMachineBytes); }
    void run();

    Machine& machine_;
    Duration due_ = kNoTime;
    Instant reading_ = kNever;
    Kind kind_;
    bool overdue_ = false;
  };

  // Does what a fault does at the instant at which it is made.
  virtual void strike(lab::FaultKind kind);
  // Starts, freezes or wakes the process, as the faults now in force demand.
  virtual void settle();
  // The process begins; it calls drive() once it has its logic.
  virtual void boot() = 0;
  // The process is gone.
  virtual void halt() = 0;
  virtual void drain() = 0;
  [[nodiscard]] virtual bool drained() const = 0;
  // Comes after every call into the process.
  virtual void reschedule();
  // True if its routine timers will change nothing outside the machine, and set no other timer,
  // until something else happens to it. They are then served in a batch, which is far cheaper.
  [[nodiscard]] virtual bool may_doze() const { return false; }

  void drive(wire::Node& logic);
  // Makes a fault that is not on the scenario's timeline, unless the last such is still in force.
  void improvise(const lab::Fault& fault, Duration lasts);
  [[nodiscard]] bool frozen() const { return frozen_; }
  [[nodiscard]] Duration time() const { return agenda_.now() - behind_; }
  [[nodiscard]] Instant now() const { return clock_.read(time()); }
  [[nodiscard]] bool suffers(lab::FaultKind kind) const;
  [[nodiscard]] const lab::Fault* improvised() const { return improvised_; }
  [[nodiscard]] std::vector<std::string> first_relays() const;
  [[nodiscard]] orders::Store order_store(bool of_estate = false);
  [[nodiscard]] bool disk_works() const {
    return !suffers(lab::FaultKind::kDiskFull) && !suffers(lab::FaultKind::kDiskStall);
  }

  Shard& shard_;
  Agenda& agenda_;
  const lab::SkewedClock clock_;
  const NodeIndex index_;
  const lab::Node& node_;
  Port port_;
  Random random_;

 private:
  void undergo(lab::FaultKind kind, bool made);
  void end(records::Life::Event how);
  void freeze(bool frozen);
  void record(records::Life::Event event);
  void serve_logic_timer();
  void catch_up();
  void doze(bool dozing);
  wire::Node& enter() final;
  void leave() final;

  wire::Node* logic_ = nullptr;
  bool running_ = false;
  bool frozen_ = false;
  bool draining_ = false;
  bool retired_ = false;
  bool dozing_ = false;
  Duration behind_{};  // While it catches up.
  std::array<Timer*, 3> routine_{};
  const lab::Fault* improvised_ = nullptr;
  Instant timer_rests_until_ = Instant::min();
  Duration served_at_{};
  int spins_ = 0;
  std::vector<Timer*> timers_;
  Timer logic_timer_;
  Timer socket_timer_;  // Reads what came during a freeze.
  Timer drain_timer_;
  Timer exit_timer_;
  Alarm power_switch_;
  Alarm improvised_ends_;
  OrderDisk order_disk_;
  OrderDisk estate_disk_;  // A hub's second file.
};

}  // namespace leash::sim
