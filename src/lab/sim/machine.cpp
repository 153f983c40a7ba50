#include "lab/sim/machine.h"

#include <stdexcept>
#include <utility>

#include "base/time.h"
#include "lab/world/conditions.h"

namespace leash::sim {
namespace {

using lab::FaultKind;
using records::Life;

// After a freeze, the threads of a process get going in any order within this time.
constexpr Duration kThaw = 200us;
constexpr int kMaxSpins = 100'000;

}  // namespace

Machine::Timer::Timer(Machine& machine, std::function<void()> ring)
    : machine_(machine), alarm_(machine.site_.agenda, [this, ring = std::move(ring)] {
        overdue_ = machine_.frozen_;
        if (overdue_) return;
        reading_ = kNever;
        ring();
        if (machine_.logic_ != nullptr) machine_.reschedule();
      }) {
  machine.timers_.push_back(this);
}

void Machine::Timer::set(Instant reading) {
  if (std::exchange(reading_, reading) == reading) return;
  set(reading == kNever           ? kNoTime
      : reading <= machine_.now() ? machine_.time()
                                  : machine_.node_.clock.reaches(reading));
}

Machine::Machine(Site& site, NodeIndex index)
    : site_(site),
      index_(index),
      node_(site.scenario.nodes[index]),
      port_(site.fabric.port(index)),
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
      power_switch_(site.agenda, [this] { settle(); }),
      improvised_ends_(site.agenda, [this] {
        record_improvised(true);
        improvised_.reset();
        settle();
      }) {
  power_switch_.set(node_.start_at);
}

void Machine::strike(FaultKind kind) {
  if (kind == FaultKind::kDrain) {
    if (running_ && !draining_) drain_timer_.set(time());
  } else if (ends_process(kind)) {
    end(Life::Event::kKilled);
  }
}

void Machine::settle() {
  if (retired_) return;
  const bool kept_down = improvised_ && ends_process(*improvised_);
  if (!running_ && !kept_down && lab::should_be_up(site_.scenario, index_, time())) {
    running_ = true;
    record(Life::Event::kStarted);
    boot();
  }
  freeze(suffers(FaultKind::kPause));
}

void Machine::retire() { retired_ = true; }

Result<> Machine::finish() {
  end(Life::Event::kKilled);
  site_.records.write(records::Usage{.node = node_.name,
                                     .sent_bytes = port_.sent_bytes(),
                                     .received_bytes = port_.received_bytes()});
  return {};
}

void Machine::reschedule() {
  logic_timer_.set(logic_->next_timer());
  if (draining_ && drained()) exit_timer_.set(time());
}

void Machine::drive(wire::Node& logic) {
  logic_ = &logic;
  port_.open(*this);
  reschedule();
}

void Machine::improvise(FaultKind kind, Duration lasts) {
  if (improvised_) return;
  improvised_ = kind;
  record_improvised(false);
  improvised_ends_.set(time() + lasts);
  strike(kind);
  settle();
}

void Machine::record(Life::Event event) {
  const Life life{time(), node_.name, event};
  site_.records.write(life);
  site_.onlooker.see(life);
}

void Machine::record_improvised(bool undone) {
  const auto past_the_last = static_cast<std::uint32_t>(site_.scenario.faults.size());
  site_.records.write(records::Fault{time(), past_the_last, std::string(name_of(*improvised_)),
                                     node_.name, undone});
}

void Machine::end(Life::Event how) {
  if (!std::exchange(running_, false)) return;
  logic_ = nullptr;
  frozen_ = draining_ = false;
  for (Timer* timer : timers_) {
    timer->reading_ = kNever;
    timer->set(kNoTime);
  }
  port_.shut();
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
  return improvised_ == kind || lab::suffers(site_.scenario, index_, kind, time());
}

std::vector<std::string> Machine::first_relays() const {
  std::vector<std::string> addresses;
  for (const NodeIndex relay : site_.scenario.first_relays(index_)) {
    addresses.push_back(site_.scenario.nodes[relay].name);
  }
  return addresses;
}

// A real host would burn a core on a timer that stays due. Here it would stop time.
void Machine::serve_logic_timer() {
  spins_ = std::exchange(served_at_, time()) == time() ? spins_ + 1 : 0;
  if (spins_ > kMaxSpins) {
    throw std::logic_error(
        fmt::format("at {:.6f} s the timer of {} stays due however often it is served",
                    to_seconds(time()), node_.name));
  }
  logic_->on_timer(now());
}

void Machine::on_link_up(LinkId link, const wire::Identity& peer) {
  logic_->on_link_up(now(), link, peer);
  reschedule();
}

void Machine::on_link_down(LinkId link) {
  logic_->on_link_down(now(), link);
  reschedule();
}

void Machine::on_datagram(LinkId link, std::string_view datagram) {
  last_heard_ = link;
  logic_->on_datagram(now(), link, datagram);
  reschedule();
}

}  // namespace leash::sim
