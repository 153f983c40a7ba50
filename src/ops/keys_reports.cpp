#include "ops/keys_reports.h"

#include <fmt/format.h>

#include "ops/fleet/registry.h"
#include "ops/http.h"
#include "ops/poller.h"

namespace leash::ops {

Result<std::map<std::string, io::KeysReport>> ask_for_heard_keys(
    const std::vector<std::string>& addresses) {
  constexpr Duration kPatience = 5s;
  const Poll poll = Poller({addresses}).ask();
  if (!poll.states.silent().empty()) {
    const SilentRelay& relay = poll.states.silent(0);
    return fail("the relay {} does not answer ({}); start it, or give its `http` with --relay",
                relay.name(), relay.why());
  }
  for (const RelayState& relay : poll.states.relays()) {
    const auto missing =
        unheard_among({relay.awaited().begin(), relay.awaited().end()}, poll.states);
    if (missing.empty()) continue;
    return fail(
        "the relay {} does not answer; start it, or if it is gone for good name it in `retired` in "
        "the config of {}",
        missing.front(), relay.name());
  }
  std::map<std::string, io::KeysReport> reports;
  const auto replies = get_every(poll.answered, "/keys", kPatience, kPatience);
  for (std::size_t i = 0; i < replies.size(); ++i) {
    const std::string& address = poll.answered[i];
    if (!replies[i]) {
      return fail("{} does not say which keys it has heard ({}); name a relay, and no watcher",
                  address, replies[i].error().message);
    }
    // A name may stand for several relays.
    for (std::size_t n = 0; n < replies[i]->size(); ++n) {
      io::KeysReport& report = reports[n == 0 ? address : fmt::format("{} ({})", address, n + 1)];
      if (!report.ParseFromString(replies[i]->at(n))) return fail("{} is no relay", address);
    }
  }
  if (std::cmp_less(reports.size(), poll.states.relays_size())) {
    return fail("only {} of {} relays say which keys they have heard", reports.size(),
                poll.states.relays_size());
  }
  return reports;
}

}  // namespace leash::ops
