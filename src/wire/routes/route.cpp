#include "wire/routes/route.h"

#include <algorithm>
#include <string>

#include "wire/stamp.h"

namespace leash::wire {
namespace {

constexpr Duration kRepeatTrial = 100ms;

}  // namespace

std::optional<Probe> read_probe(std::string_view datagram) {
  if (!datagram.starts_with(kProbeTag)) return {};
  datagram.remove_prefix(kProbeTag.size());
  Probe probe;
  if (!probe.ParseFromArray(datagram.data(), static_cast<int>(datagram.size())) ||
      probe.interface() >= kMaxInterfaces) {
    return {};
  }
  return probe;
}

void Route::send(Sessions& sessions, const Probe& probe) const {
  sessions.send_in(session, std::string(kProbeTag) + probe.SerializeAsString(),
                   probe.marked() ? Mark::kAlways : Mark::kNever);
}

bool MarkTrial::is_due(Instant now, const Route& route) const {
  if (!settled_) return sent_ <= now - kRepeatTrial;
  return route.unmarked && sent_ <= now - std::max(recheck_gap_.wait(), kFirstRecheck);
}

void MarkTrial::send(Instant now, Sessions& sessions, const Route& route, Probe probe) {
  sent_ = now;
  told_unmark_ = route.unmarked;
  probe.set_sent_us(to_wire(now));
  probe.set_unmark(route.unmarked);
  probe.set_marked(true);
  route.send(sessions, probe);
  if (settled_) {
    recheck_gap_.lengthen();
    return;
  }
  probe.set_marked(false);
  route.send(sessions, probe);
}

void MarkTrial::on_answer(Route& route, const Probe& answer) {
  const Instant sent = to_instant(answer.sent_us());
  if (sent < answered_ || (sent == answered_ && !answer.marked())) return;
  answered_ = sent;
  route.unmarked = !answer.marked();
  settled_ = answer.unmark() == route.unmarked && told_unmark_ == route.unmarked;
}

}  // namespace leash::wire
