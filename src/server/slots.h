// A model's slots: the relay that each is lent to, and the call that it runs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "server/model.h"

namespace leash::server {

// One request in a call.
struct Row {
  wire::Answer answer;  // Labelled when the request comes, so no other request can get it.
  std::string standby;
  Instant wanted_until;
  wire::Observation observation;  // Until the call starts.
};

struct Call {
  CallId id{};
  LinkId asker{};
  std::uint64_t batch = 0;    // The asker's name for it. 0: a lone request.
  std::uint32_t awaited = 0;  // Rows that have yet to come.
  std::vector<Row> rows;
  Instant start_by = kNever;  // With or without those. kNever once it has started.
  Instant started;
  bool cancelled = false;

  [[nodiscard]] bool gathering() const { return start_by != kNever; }
  [[nodiscard]] Instant wanted_until() const;
  // When it must be started or cancelled.
  [[nodiscard]] Instant next_change() const;
};

struct Slot {
  LinkId lent_to{};
  std::optional<Call> call;
  Instant spare_at = kNever;  // If it is idle until then, any relay may use it for one request.
  bool spare = true;
  bool siding = false;  // Never lent. A call ends here, while the next one waits in the model.

  // Frees the slot, and gives the call that it ran.
  Call finish(Instant now);
};

class Slots {
 public:
  explicit Slots(int count) : slots_(static_cast<std::size_t>(count)) {}

  // No slot that goes may be busy. With `overlap`, there is a siding too.
  void resize(int count, bool overlap);
  // There is an empty siding, and a running call to move to it.
  [[nodiscard]] bool can_shunt() const;
  // Moves that call, and gives the slot that is now idle.
  Slot& shunt(Instant now);

  // An idle slot that is lent to the relay, or else a spare one. Null if there is neither.
  [[nodiscard]] Slot* idle_for(LinkId relay);
  [[nodiscard]] Slot* running(CallId call);
  [[nodiscard]] Slot* holding(LinkId relay, std::uint64_t batch);
  [[nodiscard]] int busy() const;
  [[nodiscard]] int spare() const;
  [[nodiscard]] bool lends_to(LinkId relay) const;
  // When a call next starts or runs out of time, or a slot turns spare.
  [[nodiscard]] Instant next_change() const;
  // Lists the relay's running requests, and if the offer is `serving`, the slots that it may use.
  void describe(LinkId relay, wire::Offer& offer) const;

  [[nodiscard]] auto begin() { return slots_.begin(); }
  [[nodiscard]] auto end() { return slots_.end(); }

 private:
  std::vector<Slot> slots_;
};

}  // namespace leash::server
