// One simulated computer, and the life of the node's process on it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "lab/records/writer.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "lab/sim/fabric.h"
#include "lab/sim/simulate.h"

namespace leash::sim {

// What the machines of a run share.
struct Site {
  const lab::Scenario& scenario;
  std::filesystem::path dir;
  records::Writer& records;
  Onlooker& onlooker;
  Agenda agenda;
  Fabric fabric{scenario, agenda};
};

class Machine : private Tenant {
 public:
  Machine(Site& site, NodeIndex index);

  // Does what a fault does at the instant at which it is made.
  virtual void strike(lab::FaultKind kind);
  // Starts, freezes or wakes the process, as the faults now in force demand.
  virtual void settle();
  // The run is over: the process will not start again.
  virtual void retire();
  // Kills what still runs, and leaves the last records.
  virtual Result<> finish();

 protected:
  // An alarm of the process. It waits while that is frozen, and dies with it.
  class Timer {
   public:
    Timer(Machine& machine, std::function<void()> ring);

    void set(Duration at) {
      overdue_ = false;
      alarm_.set(at);
    }
    // By the node's own clock.
    void set(Instant reading);

   private:
    friend class Machine;

    Machine& machine_;
    Instant reading_ = kNever;
    bool overdue_ = false;
    Alarm alarm_;
  };

  // The process begins; it calls drive() once it has its logic.
  virtual void boot() = 0;
  // The process is gone.
  virtual void halt() = 0;
  virtual void drain() = 0;
  [[nodiscard]] virtual bool drained() const = 0;
  // Comes after every call into the process.
  virtual void reschedule();

  void drive(wire::Node& logic);
  // Makes a fault that is not on the scenario's timeline, unless the last such is still in force.
  void improvise(lab::FaultKind kind, Duration lasts);
  // The link on which the newest datagram came.
  [[nodiscard]] LinkId last_heard() const { return last_heard_; }
  [[nodiscard]] bool frozen() const { return frozen_; }
  [[nodiscard]] Duration time() const { return site_.agenda.now(); }
  [[nodiscard]] Instant now() const { return node_.clock.read(time()); }
  [[nodiscard]] bool suffers(lab::FaultKind kind) const;
  [[nodiscard]] std::vector<std::string> first_relays() const;

  Site& site_;
  const NodeIndex index_;
  const lab::Node& node_;
  Port& port_;
  Random random_;

 private:
  void end(records::Life::Event how);
  void freeze(bool frozen);
  void record(records::Life::Event event);
  void record_improvised(bool undone);
  void serve_logic_timer();
  void on_link_up(LinkId link, const wire::Identity& peer) override;
  void on_link_down(LinkId link) override;
  void on_datagram(LinkId link, std::string_view datagram) override;

  wire::Node* logic_ = nullptr;
  bool running_ = false;
  bool frozen_ = false;
  bool draining_ = false;
  bool retired_ = false;
  LinkId last_heard_{};
  std::optional<lab::FaultKind> improvised_;
  Duration served_at_{};
  int spins_ = 0;
  std::vector<Timer*> timers_;
  Timer logic_timer_;
  Timer socket_timer_;  // Reads what came during a freeze.
  Timer drain_timer_;
  Timer exit_timer_;
  Alarm power_switch_;
  Alarm improvised_ends_;
};

}  // namespace leash::sim
