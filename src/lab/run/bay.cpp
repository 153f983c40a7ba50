#include "lab/run/bay.h"

namespace leash::lab {

Body Bay::sense(Duration time) const {
  BodyState last = *states.last();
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
