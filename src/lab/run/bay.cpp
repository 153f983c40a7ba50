#include "lab/run/bay.h"

namespace leash::lab {

BodyState Bay::state() const {
  // It repeats only if the physics ran three more times during one copy.
  while (true) {
    if (const std::optional<BodyState> last = states.get(states.count() - 1)) return *last;
  }
}

Body Bay::sense(Duration time) const {
  BodyState last = state();
  Witness nobody;
  for (; last.commands < commands.count(); ++last.commands) {
    const std::optional<SentCommand> sent = commands.get(last.commands);
    if (!sent || sent->at > time) break;
    last.body.command(sent->at, sent->boot, sent->sent, sent->command, nobody);
  }
  last.body.advance(time, nobody);
  return last.body;
}

}  // namespace leash::lab
