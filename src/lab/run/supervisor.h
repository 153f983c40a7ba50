// The processes of one machine's nodes: starts them, makes the faults that fall on a process, and
// records each life. Faults of links, disks, clocks and models are made inside the processes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/records/writer.h"
#include "lab/run/cast.h"
#include "lab/run/process/child.h"
#include "lab/run/relay_counts.h"

namespace leash::lab {

class Supervisor {
 public:
  // Every argument must outlive it.
  Supervisor(const Site& site, const Cast& cast, records::Writer& records);

  Result<> open() { return relay_counts_.open(); }
  // Starts or ends processes and makes faults, as the scenario has them up to `time`.
  Result<> follow_scenario(Duration time);
  // When follow_scenario() next has something to do.
  [[nodiscard]] Duration next_event() const;
  // Notes the processes that have ended.
  void reap();

  // Asks the robots to brake and end their logs. Nothing starts from now on.
  void shut_down_robots();
  void kill_all();

  [[nodiscard]] int running(wire::Role role) const;
  // A sentence for each process that ended though nobody asked it to.
  [[nodiscard]] const std::vector<std::string>& crashes() const { return crashes_; }

 private:
  struct Process {
    std::optional<Child> child;
    std::optional<Duration> killed_at;  // Reaping it can take tens of milliseconds more.
    bool asked_to_end = false;
    bool paused = false;
    bool crashed = false;
  };

  // Null if the node has a process to itself. A crowd's Process is that of its first robot.
  [[nodiscard]] const Crowd* crowd_of(NodeIndex node) const;
  [[nodiscard]] Crowd nodes_with(NodeIndex node) const;
  Result<> make(const FaultEvent& event);
  Result<> strike(NodeIndex node, FaultKind kind);
  Result<> settle(NodeIndex node);
  Result<> start(NodeIndex node);
  void note_outage();
  void ask_to_end(Process& process);
  void set_paused(NodeIndex node);
  void send_kill(Process& process) const;
  void kill(NodeIndex node);
  records::Life::Event judge(NodeIndex node, const ExitStatus& ending);
  void note_end(NodeIndex node, records::Life::Event event, const ExitStatus& ending);

  const Site& site_;
  const Scenario& scenario_;
  const Cast& cast_;
  records::Writer& records_;
  Random random_;
  std::map<NodeIndex, Process> processes_;
  std::multimap<Duration, NodeIndex> to_settle_;
  Checkpoint& checkpoint_;
  RelayCounts relay_counts_;
  std::vector<std::string> crashes_;
};

}  // namespace leash::lab
