// Which of a link's routes carries each large message. The relay says when one has come, so every
// frame times its own route. One that is overdue goes again by another, and now and then a copy
// times a route that is not in use.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/backoff.h"
#include "wire/transport/path.h"

namespace leash::wire {

// Routes are numbered as the node's interfaces are, the preferred first.
class RouteChoice {
 public:
  explicit RouteChoice(std::size_t routes) : routes_(routes) {}

  // Either forgets what was known of it.
  void set_usable(std::size_t route, bool usable) { routes_[route] = {.usable = usable}; }
  [[nodiscard]] bool is_usable(std::size_t route) const { return routes_[route].usable; }
  void on_heard(Instant now, std::size_t route) { routes_[route].heard = now; }

  // A message begins with a load of so many bytes. Its other loads keep to the route chosen now,
  // unless that fails.
  void begin_message(std::size_t bytes);
  [[nodiscard]] std::size_t chosen() const;
  [[nodiscard]] bool wants_copy(Instant now, std::size_t route) const;

  // A load has left, and the relay will say when it has come.
  void on_sent(Instant now, std::size_t route);
  [[nodiscard]] bool is_awaited(std::size_t route) const {
    return routes_[route].overdue != kNever;
  }
  // Only a load that began a message gives its `bytes`, since only those are alike.
  void on_delivered(Instant now, std::size_t route, Instant sent, std::optional<std::size_t> bytes);
  // True if the newest load is to go again, by chosen().
  bool on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

 private:
  struct Known {
    bool usable = false;
    Path path;
    Instant heard = Instant::min();
    Instant sent = Instant::min();
    Instant overdue = kNever;
    Instant missed_at = Instant::min();
    Backoff copy_gap{250ms, 8s};
    int passed_over = 0;  // Messages since it had one.

    [[nodiscard]] bool has_missed() const { return !copy_gap.is_clear(); }
  };

  [[nodiscard]] std::size_t best() const;
  [[nodiscard]] bool outdoes(const Known& later, const Known& earlier) const;
  [[nodiscard]] Duration patience(const Known& route) const;

  std::vector<Known> routes_;
  std::size_t chosen_ = 0;
  std::size_t bytes_ = 0;
  Instant undelivered_ = kNever;  // When the newest load left, until it has come.
};

}  // namespace leash::wire
