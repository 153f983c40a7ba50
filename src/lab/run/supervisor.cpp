#include "lab/run/supervisor.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/time.h"
#include "base/try.h"
#include "lab/run/crowd.h"

namespace leash::lab {

using Event = records::Life::Event;

Supervisor::Supervisor(const Site& site, const Cast& cast, records::Writer& records)
    : site_(site),
      scenario_(site.scenario),
      cast_(cast),
      records_(records),
      random_(stable_hash("power", site.scenario.seed)),
      checkpoint_(*site.checkpoint),
      relay_counts_(site) {
  note_outage();
  // Robots come first among the nodes. They start last, to find the rest waiting.
  std::vector<NodeIndex> order = site.nodes;
  std::rotate(order.begin(), order.begin() + std::ssize(site.robots()), order.end());
  for (const NodeIndex node : order) {
    processes_[node];
    to_settle_.emplace(scenario_.nodes[node].start_at, node);
  }
}

// Nodes that are up before any has been started died with the machine's last `leash run`.
void Supervisor::note_outage() {
  for (const NodeIndex node : site_.nodes) {
    if (!std::exchange(site_.state(node).up, false)) continue;
    Duration died = checkpoint_.last_alive;
    if (node < scenario_.robot_count()) {
      const auto last = site_.bay(node).commands.last();
      died = std::max(died, last ? last->at : died);
    }
    records_.write(records::Life{died, scenario_.nodes[node].name, Event::kKilled});
  }
}

Duration Supervisor::next_event() const {
  const Duration start = to_settle_.empty() ? Duration::max() : to_settle_.begin()->first;
  if (checkpoint_.faults_followed == scenario_.timeline.size()) return start;
  return std::min(start, scenario_.timeline[checkpoint_.faults_followed].at);
}

Result<> Supervisor::follow_scenario(Duration time) {
  checkpoint_.last_alive = time;
  relay_counts_.refresh(time);
  while (next_event() <= time) {
    const Duration due = next_event();
    checkpoint_.followed = std::max(checkpoint_.followed, due);
    const bool fault_due = checkpoint_.faults_followed < scenario_.timeline.size() &&
                           scenario_.timeline[checkpoint_.faults_followed].at == due;
    TRY(fault_due ? make(scenario_.timeline[checkpoint_.faults_followed++])
                  : settle(to_settle_.extract(to_settle_.begin()).mapped()));
  }
  return {};
}

const Crowd* Supervisor::crowd_of(NodeIndex node) const {
  const auto found = std::ranges::find_if(
      site_.crowds, [&](const Crowd& crowd) { return std::ranges::binary_search(crowd, node); });
  return found == site_.crowds.end() ? nullptr : &*found;
}

Crowd Supervisor::nodes_with(NodeIndex node) const {
  const Crowd* crowd = crowd_of(node);
  return crowd != nullptr ? *crowd : Crowd{node};
}

Result<> Supervisor::make(const FaultEvent& event) {
  const Fault& fault = scenario_.faults[event.fault];
  if (fault.steering && event.made) {
    site_.struck[event.fault] = site_.scenario.aim(fault, relay_counts_.robots());
  }
  std::vector<NodeIndex> targets;
  std::ranges::copy_if(site_.nodes, std::back_inserter(targets),
                       [&](NodeIndex node) { return fault.strikes(node); });
  const auto record = [&](const std::string& target) {
    records_.write(records::Fault{site_.clock.now(), fault.place, std::string(name_of(fault.kind)),
                                  target, !event.made});
  };
  if (strikes_medium(fault.kind)) record(fault.target_name);
  for (NodeIndex gpu = fault.named.first; gpu < fault.named.end; ++gpu) {
    if (fault.strikes_only_model(gpu) && std::ranges::binary_search(site_.nodes, gpu))
      record(scenario_.model_name(gpu));
  }
  // A fault's two records enclose its effect. Every target is hit before any is waited for.
  for (const NodeIndex node : event.made ? targets : std::vector<NodeIndex>()) {
    record(scenario_.nodes[node].name);
    if (ends_process(fault.kind) && fault.kind != FaultKind::kDrain) send_kill(processes_[node]);
    if (fault.kind == FaultKind::kPause) set_paused(node);
  }
  for (const NodeIndex node : targets) {
    if (event.made) TRY(strike(node, fault.kind));
    TRY(settle(node));
    if (!event.made) record(scenario_.nodes[node].name);
  }
  return {};
}

Result<> Supervisor::strike(NodeIndex node, FaultKind kind) {
  if (kind == FaultKind::kDrain) {
    ask_to_end(processes_[node]);
  } else if (ends_process(kind)) {
    kill(node);
  }
  NodeState& state = site_.state(node);
  if (kind == FaultKind::kPowerLoss) {
    return state.unsynced.lose_power(site_.log_folder(node), random_);
  }
  if (kind == FaultKind::kWipe) {
    ++state.wipes;
    state.unsynced.forget();
  }
  return {};
}

Result<> Supervisor::settle(NodeIndex node) {
  if (nodes_with(node).front() != node) return {};
  Process& process = processes_[node];
  if (!process.child && !process.crashed && should_be_up(scenario_, node, checkpoint_.followed)) {
    TRY(start(node));
  }
  set_paused(node);
  return {};
}

void Supervisor::set_paused(NodeIndex node) {
  Process& process = processes_[node];
  const bool paused = suffers(scenario_, node, FaultKind::kPause, checkpoint_.followed);
  if (process.child && std::exchange(process.paused, paused) != paused) {
    process.child->signal(paused ? SIGSTOP : SIGCONT);
    site_.state(node).steered = 0;
  }
}

Result<> Supervisor::start(NodeIndex node) {
  const Node& about = scenario_.nodes[node];
  const bool relay = about.role == wire::Role::kRelay;
  const Cast::NodeMain& main =
      relay ? cast_.relay : (about.role == wire::Role::kRobot ? cast_.robot : cast_.server);
  checkpoint_.last_alive = site_.clock.now();
  const Crowd* crowd = crowd_of(node);
  for (const NodeIndex each : nodes_with(node)) {
    NodeState& state = site_.state(each);
    state.unsynced.forget();
    ++state.lives;
    records_.write(records::Life{checkpoint_.last_alive, scenario_.nodes[each].name,
                                 Event::kStarted, crowd != nullptr});
    state.up = true;
  }
  const std::string title =
      fmt::format("leash-{}", crowd != nullptr ? "crowd" : io::to_string(about.role));
  const auto live = [&]() -> Result<> {
    if (crowd != nullptr) return run_crowd(site_, *crowd);
    Station station(site_, node, TRY(site_.socket_for(node)));
    return main(station);
  };
  processes_[node] = {.child = TRY(Child::start(title, about.name, live))};
  return {};
}

void Supervisor::ask_to_end(Process& process) {
  if (process.child && !std::exchange(process.asked_to_end, true)) process.child->signal(SIGTERM);
}

void Supervisor::send_kill(Process& process) const {
  if (!process.child || process.killed_at) return;
  process.child->signal(SIGKILL);
  process.killed_at = site_.clock.now();
}

void Supervisor::kill(NodeIndex node) {
  std::optional<Child>& child = processes_[node].child;
  if (!child) return;
  send_kill(processes_[node]);
  const ExitStatus ending = child->wait();
  note_end(node, ending.signal == SIGKILL ? Event::kKilled : judge(node, ending), ending);
}

void Supervisor::reap() {
  for (auto& [node, process] : processes_) {
    const std::optional<ExitStatus> ending = process.child ? process.child->poll() : std::nullopt;
    if (!ending) continue;
    note_end(node, judge(node, *ending), *ending);
    to_settle_.emplace(checkpoint_.followed, node);  // A drain may have been undone already.
  }
}

// For a process that ended by itself. One that crashed stays down.
Event Supervisor::judge(NodeIndex node, const ExitStatus& ending) {
  Process& process = processes_[node];
  if (process.asked_to_end && ending.clean()) return Event::kExited;
  process.crashed = true;
  crashes_.push_back(
      fmt::format("{}{} {} at {:.1f} s", crowd_of(node) != nullptr ? "the leash-crowd of " : "",
                  scenario_.nodes[node].name, ending.describe(), to_seconds(site_.clock.now())));
  return Event::kCrashed;
}

void Supervisor::note_end(NodeIndex node, Event event, const ExitStatus& ending) {
  processes_[node].child.reset();
  const Duration at = processes_[node].killed_at.value_or(site_.clock.now());
  const Crowd nodes = nodes_with(node);
  for (const NodeIndex each : nodes) {
    const std::string& name = scenario_.nodes[each].name;
    NodeState& state = site_.state(each);
    const Traffic traffic = std::exchange(state.traffic, {});
    records_.write(records::Life{at, name, event});
    state.up = false;
    state.steered = 0;
    records_.write(records::Usage{name, ending.cpu / std::ssize(nodes),
                                  ending.peak_kb * 1024 / std::ssize(nodes), traffic.sent_bytes,
                                  traffic.received_bytes, traffic.frame_bytes});
  }
}

void Supervisor::shut_down_robots() {
  for (const NodeIndex robot : site_.robots()) {
    Process& process = processes_[robot];
    if (process.paused) kill(robot);
    ask_to_end(process);
  }
}

void Supervisor::kill_all() {
  for (auto& [node, process] : processes_) send_kill(process);
  for (const NodeIndex node : site_.nodes) kill(node);
}

int Supervisor::running(wire::Role role) const {
  return static_cast<int>(std::ranges::count_if(processes_, [&](const auto& entry) {
    return entry.second.child && !entry.second.paused && scenario_.nodes[entry.first].role == role;
  }));
}

}  // namespace leash::lab
