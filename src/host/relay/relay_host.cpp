#include "host/relay/relay_host.h"

#include <utility>

#include "host/ask.h"
#include "host/entropy.h"
#include "host/relay/relay_config.h"

namespace leash::host {

RelayHost::RelayHost(io::Loop& loop, io::Socket& socket, io::Keyring keyring,
                     const relay::Options& options, io::Warn warn)
    : loop_(loop),
      name_(options.name),
      started_(loop.clock().now()),
      max_wait_(options.max_wait),
      keyring_digest_(io::digest(keyring)),
      network_(loop, socket, io::RelayKeys{name_, std::move(keyring)}, std::move(warn)),
      relay_(loop.clock().now(), options, network_, entropy()),
      load_timer_(loop, [this] { report_load(); }),
      drain_watch_(loop, [this] { return relay_.drained(); }) {
  network_.drive(relay_);
  load_timer_.set(loop.clock().now() + kLoadPeriod);
}

void RelayHost::drain() {
  relay_.drain(loop_.clock().now());
  network_.reschedule();
  drain_watch_.watch();
}

void RelayHost::set_keyring(io::Keyring keyring) {
  keyring_digest_ = io::digest(keyring);
  network_.set_credentials(io::RelayKeys{name_, std::move(keyring)});
}

std::future<RelayHost::Snapshot> RelayHost::snapshot() {
  return ask(loop_, [this] {
    const Instant now = loop_.clock().now();
    return Snapshot{now,       relay_.view(now), network_.stats(), busy_share_, now - started_,
                    max_wait_, keyring_digest_};
  });
}

std::future<std::vector<relay::TimelineEvent>> RelayHost::timeline(std::string robot) {
  return ask(loop_, [this, robot = std::move(robot)] { return relay_.timeline(robot); });
}

void RelayHost::report_load() {
  const Instant now = loop_.clock().now();
  busy_share_ = loop_.take_busy_share();
  relay_.on_load(now, busy_share_);
  network_.reschedule();
  load_timer_.set(now + kLoadPeriod);
}

}  // namespace leash::host
