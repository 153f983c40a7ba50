#include "lab/sim/machine.h"

#include <algorithm>
#include <cassert>
#include <cstdlib>
#include <utility>

#include "base/time.h"
#include "lab/world/conditions.h"

namespace leash::sim {
namespace {

using lab::FaultKind;
using records::Life;

// After a freeze, the threads of a process get going in any order within this time.
constexpr Duration kThaw = 200us;
constexpr Duration kLongTurn = 1ms;
constexpr int kMaxSpins = 100'000;

}  // namespace

Machine::Timer::Timer(Machine& machine, std::function<void()> task, Kind kind)
    : Alarm(machine.agenda_, std::move(task)), machine_(machine), kind_(kind) {
  machine.timers_.push_back(this);
  if (kind != Kind::kPlain)
    machine.routine_.at(std::ranges::find(machine.routine_, nullptr) - machine.routine_.begin()) =
        this;
}

void Machine::Timer::ring() {
  overdue_ = machine_.frozen_ && kind_ != Kind::kHardware;
  if (overdue_) return;
  machine_.catch_up();
  run();
  machine_.leave();
}

void Machine::Timer::run() {
  due_ = kNoTime;
  reading_ = kNever;
  task_();
}

void Machine::Timer::set(Duration at) {
  overdue_ = false;
  due_ = at;
  if (kind_ == Kind::kPlain || !machine_.dozing_) Alarm::set(at);
}

void Machine::Timer::set(Instant reading) {
  if (std::exchange(reading_, reading) == reading) return;
  set(reading == kNever           ? kNoTime
      : reading <= machine_.now() ? machine_.time()
                                  : machine_.clock_.reaches(reading));
}

Machine::Machine(Shard& shard, NodeIndex index)
    : shard_(shard),
      agenda_(shard.agenda),
      clock_(shard.scenario.nodes[index].clock),
      index_(index),
      node_(shard.scenario.nodes[index]),
      port_(shard.scenario, index, shard.agenda, shard.fabric),
      random_(stable_hash("machine", node_.seed)),
      logic_timer_(*this, [this] { serve_logic_timer(); }),
      socket_timer_(*this, [this] { port_.release(); }),
      drain_timer_(*this,
                   [this] {
                     if (logic_ == nullptr) return exit_timer_.set(time());
                     draining_ = true;
                     drain();
                   }),
      exit_timer_(*this,
                  [this] {
                    end(Life::Event::kExited);
                    settle();
                  }),
      power_switch_(shard.agenda, [this] { settle(); }),
      improvised_ends_(shard.agenda,
                       [this] { on_fault(*std::exchange(improvised_, nullptr), false); }) {
  power_switch_.set(node_.start_at);
}

void Machine::on_fault(const lab::Fault& fault, bool made) {
  shard_.records.write(records::Fault{agenda_.now(), fault.place, std::string(name_of(fault.kind)),
                                      node_.name, !made});
  undergo(fault.kind, made);
}

void Machine::undergo(FaultKind kind, bool made) {
  catch_up();
  doze(false);
  if (made) strike(kind);
  settle();
}

void Machine::strike(FaultKind kind) {
  if (kind == FaultKind::kDrain) {
    if (running_ && !draining_) drain_timer_.set(time());
  } else if (ends_process(kind)) {
    end(Life::Event::kKilled);
    if (kind == FaultKind::kWipe) order_disk_ = estate_disk_ = {};
  }
}

void Machine::settle() {
  const double slow = lab::slow_factor(shard_.scenario, index_, time(), FaultKind::kSlowCpu);
  if (port_.processor().set_factor(time(), node_.cpu_factor * slow) && logic_ != nullptr) {
    port_.serve_when_free();
    timer_rests_until_ = Instant::min();
    if (!frozen_) reschedule();
  }
  const bool kept_down = retired_ || (improvised_ != nullptr && ends_process(improvised_->kind));
  if (!running_ && !kept_down && lab::should_be_up(shard_.scenario, index_, time())) {
    running_ = true;
    record(Life::Event::kStarted);
    boot();
  }
  freeze(suffers(FaultKind::kPause));
}

void Machine::retire() {
  retired_ = true;
  if (node_.role == wire::Role::kRobot) undergo(FaultKind::kDrain, true);
}

Result<> Machine::finish() {
  if (!shard_.scenario.has_process(index_)) return {};
  undergo(FaultKind::kKill, true);
  shard_.records.write(records::Usage{.node = node_.name,
                                      .sent_bytes = port_.sent_bytes(),
                                      .received_bytes = port_.received_bytes(),
                                      .frame_bytes = port_.frame_bytes()});
  return {};
}

void Machine::reschedule() {
  logic_timer_.set(std::max(logic_->next_timer(), timer_rests_until_));
  if (draining_ && drained()) exit_timer_.set(time());
}

void Machine::drive(wire::Node& logic) {
  logic_ = &logic;
  port_.open(*this);
  reschedule();
}

void Machine::improvise(const lab::Fault& fault, Duration lasts) {
  if (improvised_ != nullptr) return;
  improvised_ = &fault;
  improvised_ends_.set(time() + lasts);
  on_fault(fault, true);
}

void Machine::record(Life::Event event) { shard_.records.write(Life{time(), node_.name, event}); }

void Machine::end(Life::Event how) {
  if (!std::exchange(running_, false)) return;
  logic_ = nullptr;
  frozen_ = draining_ = false;
  timer_rests_until_ = Instant::min();
  for (Timer* timer : timers_) {
    timer->reading_ = kNever;
    timer->set(kNoTime);
  }
  port_.shut();
  order_disk_.cut(time());
  estate_disk_.cut(time());
  halt();
  record(how);
}

void Machine::freeze(bool frozen) {
  if (!running_ || std::exchange(frozen_, frozen) == frozen) return;
  if (frozen) return port_.hold();
  socket_timer_.overdue_ = true;
  for (Timer* timer : timers_) {
    if (timer->overdue_) timer->set(time() + Duration(random_() % kThaw.count()));
  }
}

bool Machine::suffers(FaultKind kind) const {
  return (improvised_ != nullptr && improvised_->kind == kind) ||
         lab::suffers(shard_.scenario, index_, kind, time());
}

std::vector<std::string> Machine::first_relays() const {
  std::vector<std::string> addresses;
  for (const NodeIndex relay : shard_.scenario.first_relays(index_)) {
    addresses.push_back(shard_.scenario.nodes[relay].name);
  }
  return addresses;
}

orders::Store Machine::order_store(bool of_estate) {
  OrderDisk& disk = of_estate ? estate_disk_ : order_disk_;
  return {disk.kept(), [this, &disk](const wire::Kept& kept) {
            if (disk_works()) disk.write(time(), kept);
          }};
}

// A real host would burn a core on a timer that stays due. Here it would stop time.
void Machine::serve_logic_timer() {
  spins_ = std::exchange(served_at_, time()) == time() ? spins_ + 1 : 0;
  if (spins_ > kMaxSpins) {
    fmt::print(stderr, "at {:.6f} s the timer of {} stays due however often it is served\n",
               to_seconds(time()), node_.name);
    std::abort();
  }
  logic_->on_timer(now());
  // A real loop takes turns between its timer and its socket, however far behind it is.
  const Duration owed = port_.processor().free_at() - time();
  if (owed > kLongTurn) timer_rests_until_ = now() + 2 * owed;
}

void Machine::catch_up() {
  while (dozing_) {
    Timer& next = **std::ranges::min_element(routine_, {}, &Timer::due_);
    if (next.due_ >= agenda_.now()) break;
    behind_ = agenda_.now() - next.due_;
    next.run();
    assert(may_doze());
  }
  behind_ = {};
}

void Machine::doze(bool dozing) {
  if (std::exchange(dozing_, dozing) == dozing) return;
  for (Timer* timer : routine_) timer->Alarm::set(dozing ? kNoTime : timer->due_);
}

wire::Node& Machine::enter() {
  catch_up();
  return *logic_;
}

void Machine::leave() {
  if (logic_ == nullptr || frozen_) return;
  reschedule();
  doze(!draining_ && may_doze());
}

}  // namespace leash::sim
